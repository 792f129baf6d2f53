# When a document is decided

## Problem
Independent tests by models found about twenty wrong answers with two causes. The API decided a document's identity, defaults, kind
of entry and limit at its submission, from a log that could be stale, empty or without the outbox. And some answers left before the
writes that they depended on. [bugs/](bugs/) has each, from 101 to 127. No option below was timed.

## Where to decide
| Option | Result |
|---|---|
| Answer 503 until the trustline has caught up | Rejected. A firm could queue nothing between a restart and its peer's return, and it does not order a batch |
| Apply the outbox to a copy of the state at each submission | Rejected. It costs up to 100,000 entries for each hold, and the log is still stale |
| Let the sequencer fill in the defaults | Rejected. The follower authenticates the exact entry, and must not let its peer choose an amount |
| Store what is left open, and decide when the document is sent | **Chosen.** The trustline is synced then, and a follower waits for its earlier answers only if it needs them |

A queued announcement without an amount now holds what is left when it is saved. Before, a set-off in between made it a refusal,
which left the rest unheld.

## Look-alike numbers
| Option | Result |
|---|---|
| Search the index of exact numbers, as for letter case | Impossible. Punctuation and zeros can stand anywhere |
| Ask the books | Rejected. They may be absent, and the core cannot wait for them |
| Make the key a rule of the log | Rejected. Released logs may have two spellings, and only the issuer needs the rule |
| Index the key in the ledger | **Chosen.** It makes `get_number_key` part of the storage format |

## The outbox of an old disk
An old disk cannot tell a document that it had at the backup from one that was queued after the restore: both were queued at the same
length of the log.

| Option | Result |
|---|---|
| Refuse every stored document after a rollback | Rejected. It refuses new invoices after one restart (bug 114) |
| Refuse after any interrupted catch-up | Rejected. An ordinary kill and a reset would refuse queued documents |
| Keep the sequencer's flag until the follower's next message | Rejected. On an idle trustline it would refuse a document that was queued days later |
| Raise nonces and booking times above the queued positions | Rejected. It books into the future, and the follower's clock bounds it |
| Log an entry for each late refusal | Rejected. Statements would show entries that change nothing |
| Send the news ahead of the entries, and mark the records with their write | **Chosen** |
| Store whether the log was up to date, and list late refusals beside the ledger | **Chosen.** Clocks remain only for a directory that is rolled back whole |

## A confirmed entry at the sequencer
A restarted sequencer cannot know which entries of its tail the follower has. Showing them could show an entry that is later dropped,
so the record that confirms them is written before any answer.

That moved the simulator's timing, and `restarts_during_clearing_cause_few_planner_messages` failed. It then failed on 3 of 10 seeds.
The cause was in the planner's restore of a link, and was fixed there.
