# Conserved transfers and derived holds

## Problem
An independent test of 0.3.0 found about thirty ways to book a payment twice, to lose a part of one, or to set off paid debt.
Earlier rounds had fixed such cases one by one. They had three causes:

1. A transfer had one document and no amounts, so any decision closed all of it, and a link counted before its payment was saved.
2. Holds were issued and released by events. A kill, a disconnect, a withdrawal or a later invoice broke the sequence.
3. A difference between two records counted as proof of two payments.

## Options
| Question | Option | Result |
|---|---|---|
| A partly recorded transfer | Split off a second transfer for the rest | Not built. The rest gets a new id, and a lost payment or a return must join the two again |
| | One transfer with parts | Chosen. Open is the amount less the parts, and a lost payment just removes its part |
| When a hold is released | In the outbox directly behind its payment | What 0.3.0 did. A withdrawal or a refusal of the payment leaves the release |
| | By a review, once nothing relevant is unsaved | Chosen. The request waits for that review, so its answer is as complete as before |
| Whose holds | One for each transfer | Not built. With an older peer a payment lowers the oldest hold, whichever transfer it belongs to |
| | The holds of an invoice count together | Kept. A new one is named after the newest transfer, so an old store leaves it alone |
| An invoice after its credit | The review alone | Built first. It cannot hold an invoice that an opposite one sets off in its own entry |
| | A table of awaited numbers, read in the engine's turn | Added. The review corrects a hold that is too large |
| A payment before the catch-up | Always ask | Not built. Every restart with an absent peer would stop an ERP |
| | Store each typed payment first, and ask only after a restore | Chosen |

## Wrong guesses
- A question for an undated payment without invoices that equals an open transfer seemed right. The reproduction of another bug
  types exactly that and expects it to be recorded, so it is ordinary use.
- Ending a pairing whose payment was used up was not enough. Seed 20 of the property test had two equal rows and two equal typed
  payments; both rows named the same payment, and the second then had no `duplicate`. A transfer is now compared again when its pairing ends.
- A merged transfer has no rows. Reading its first row panicked for an own payment in a statement, which an existing test showed.

## Cost
Questions, over seeds 0 to 99 of the property test. It is far harder than ordinary work: 813 transfers have three amounts and five
dates, and come by up to four routes.

| Release | Listed transfers at the end | Typed payments with a question, of 642 |
|---|---|---|
| 0.3.0 | 317 | 260 |
| With this change | 316 | 305 |

The files of `tests/fixtures/bank-statements.txt` give the same results as before.

Speed was measured once, on one trustline, at a load average of 60 on 32 cores. The new program was an optimized debug build and the
old one a release build, so the figures are upper bounds of the cost.

| Step | 0.3.0 | With this change |
|---|---|---|
| A statement that books 10,000 rows | 2.9 s | 5.6 s |
| Its repeat | 0.9 s | 1.1 s |
| A typed payment afterwards | 0.04 s | 0.26 s |
| A statement that opens 2,000 transfers | 1.2 s | 1.9 s |

A statement now waits for the review that marks its transfers as booked, and a typed payment reads the transfers of its trustline's
payments of 45 days.
