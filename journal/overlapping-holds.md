# Holds of different money on one invoice

## Problem

The ledger cuts each hold to its invoice by itself. So the holds of two amounts may take less than their sum out of clearing
([266](bugs/266.md), [364](bugs/364.md)), and a hold shrinks when other money pays its invoice ([267](bugs/267.md)). The node repairs
that in a review, which followed the peer's entry or a catch-up ([287](bugs/287.md)) by up to a second.

## Options

They were compared by reading; only the last one was built.

| Option | Result |
|---|---|
| A ledger rule that moves what an invoice cannot cover to the next one | Safe without a review. It needs a new ledger version and store format, and does nothing with earlier peers or for a hold that does not exist yet |
| One further hold for the sum of all shortfalls | An export and an announcement that name one invoice are mostly one payment, so ordinary work would hold other invoices |
| No set-offs while a transfer or a receipt is open | Keeps all debt of a customer out of clearing for weeks |
| Each amount that names no invoice must cover itself beside all other holds, and set-offs wait for a due review | Chosen |

## The two parts

Open transfers and refused credit notes already followed that rule. Receipts and announcements without invoices now do.

A due review counts as a waiting hold, for which the protocol already defers set-offs and refuses reservations. So no message or
format changes. The overlapping entry is in the debtor's outbox until the creditor has it, and that defers set-offs too. The creditor
reports its review before it acknowledges the entry, so the two periods have no gap.

A credit note that cuts an announcement needs no deferral. It frees no debt that was not free before, and its request is answered
only after the review.

## When a review is due

| Event | Bug |
|---|---|
| A start, or a request before the catch-up, with an open transfer, a derived hold or a doubtful credit | [287](bugs/287.md) to [289](bugs/289.md) |
| The same with a queued credit beside an announcement without invoices | [2201](bugs/2201.md) |
| A catch-up brings this firm's own note or derived hold | 289 |
| A hold of the peer overlaps a derived one | 364 |
| A derived hold is refused | [290](bugs/290.md) |
| A credit on a trustline with derived holds, or an invoice before the first review since | [291](bugs/291.md) |

Requiring one for every invoice of such a trustline would be simpler, but would keep a busy trustline out of clearing for as long as
one transfer is open. The first version also deferred the set-offs of every restored trustline and of every one with held debt.
A test of the earlier formats failed on that delay, and the conditions were narrowed.

## Limits

- A review that keeps failing, as on a damaged `transfers.sqlite`, keeps its trustline out of set-offs, because its holds are unknown.
- A batch that credits an announced invoice and issues a new one can set that one off, unless the trustline has derived holds. This
  is from reading the code.
