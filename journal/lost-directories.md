# Lost directories in the campaign

## Problem
The campaign destroyed both disks of a trustline only at rest, after every upload, and no holder lied. Losses during lifts had only directed tests.

## Design
Five more sets add these faults to each burst. The old sets keep their random draws, so their regression seeds stay valid.

| Question | Chosen | Instead of |
|---|---|---|
| What must return after a double loss? | The checker decrypts what each holder has. All of it must return if that holder is honest and reachable | Everything older than five minutes, which is false under other faults |
| Which answers still count? | Those after the loss | None on that trustline, which would hide a conflict of logs |
| Which splits are allowed? | Those of the two firms, in a lift whose edge they lack | Any split of those firms |
| How long may such a lift stay open? | Two deadline periods | 30 s. No signal passes a lost edge |

## Finds

| Find | Outcome |
|---|---|
| A late record replaced a tail that the follower had acknowledged, and the logs conflicted | An import replaces no tail |
| A damaged record passed for a recent one, and a refused document was saved | Its documents are older than every missing entry |
| One owner missed the report of a double loss, in two ways | The report precedes the head, and is repeated |
| A lift with a lost edge waited a week, and then split a third firm | At the last node a lost edge counts as a poll, and the initiator passes an abort on |
| A record replaced a queued document | [6205](bugs/6205.md), fixed |
| An old branch prevails; a refusal is lost | [6201](bugs/6201.md) and [6204](bugs/6204.md), open |

Wrong guesses about the checks: a holder that a closure replaces has nothing to return, a restored node may refuse the queued opening, and both ends can lose a
`settle` entry and decide again.

## Results
In 50,000 seeds on commit c0acaaa5, 27,527 trustlines lost both disks, and 16,678 of them lost entries. Both owners were told in 12,640 of those, before [7703](bugs/7703.md). The check
requires that only after two empty disks, since an old one can look like a restart. [6207](bugs/6207.md) has the latest failures.

A seed took 77 ms of CPU in a release build on a loaded machine. The profile is flat, with 17% in the allocator and no function above 5%, so nothing was changed.
