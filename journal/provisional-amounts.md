# Provisional amounts in the ledger

## Problem

The model of correctable lifts has one signed provisional amount for each edge, and nothing else. A trustline also has two gross accounts, holds,
payments, limits and open reservations, and each of them can meet an open restore.

## Choices

The alternatives were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| A cancel in the opposite direction | Each side has its own provisional amount, and a restore is bounded by their difference | Netting at the commit reopens invoices, which costs a bilateral set-off after each such lift |
| A payment overtakes a lift, so the edge reverses | The planner's cancel first takes back the provisional amount that no debt covers | Demanding a restore there would make loop detection know about invoices |
| Cut-offs | Three amounts: due, tonight and tomorrow night. A restore's reservation takes its parts along, so an abort returns each to its own cut-off, and finalizing skips them without a further rule | A list of lifts grows with the day |
| A dispute of provisionally covered debt | It is saved at once, and the lift pays other invoices or becomes credit | Waiting for reservations gains nothing once a commit names no invoice, and can last a week |
| A refused announcement | It is tried on a copy of the state, so it finalizes nothing | Finalizing first would let a refusal change the state |
| A window closes at the cut-off | The lift still pays that invoice, after the clearable ones | The model's rule makes it credit, which tells the debtor's payment run nothing |
| The day's closing | Booking times never decrease, so any later entry is one | A daily entry on 300,000 idle trustlines |
| The switch to version 7 | The first entry with its mark | An `Upgrade` entry on each trustline |
| The direction's encoding | The highest bit of `position`, so every stored `Reserve` keeps its bytes | A second operation, which every user of `Reserve` would have to carry beside it |

My first design of the late commit was a document that waits for room under the limit. A liar could then change an online firm's net position at will, by keeping
that room filled. The reservation now stays open but *unlocked*, and an excess goes to `over_limit`.

## Cost

One end, rows in memory, 200,000 of each. Old is release 0.4.0; the two ran alternately, three times, at a load average of about 30 on 32 cores.

| | Old | New |
|---|---|---|
| A reservation and its commit, paying one invoice | 4.4 to 5.0 µs | 1.7 to 2.0 µs, and 0.6 to 0.7 µs at the cut-off |
| A typed invoice | 2.7 to 2.9 µs | 2.9 to 3.4 µs |
| The state in memory; encoded, with one invoice | 640 B; 160 B | 912 B; 200 B |
| A row in memory | 56 B | 72 B |

Each paid invoice also leaves a part in the index of set-offs, for good: S may move backwards when an owner corrects it.

## Conversion

I meant to extend the rows with optional fields, and convert only the record. But a firm's first statement usually lacks set-offs from before the upgrade, and
must subtract them, and omitted invoices need their issue dates. An end that catches up from an empty disk would know both, and a converted end neither, so the two would
compute different balances. Every format therefore converts by replaying its log. A directory of 0.4.0 with one log of 200,002 entries answered 2.1 to 2.2 s after its start (three
runs, optimized debug build, load average 36). The peak was 143 MB, because a replay keeps one log's documents in memory.

To check that old entries keep their meaning, one generator ran against both releases: 20,000 logs of versions 1 to 6, with 2.8 million valid entries. All results,
rejection texts, events and totals were equal.
