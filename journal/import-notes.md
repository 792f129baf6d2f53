# Where an import keeps what it knows

An import posts what is open of an invoice. Four bugs came from forgetting the rest: what it had deducted
([301](bugs/301.md)), which credit note was part of that, which invoice a return restores ([212](bugs/212.md)), and which
receipt it had held debt for ([222](bugs/222.md)).

| Option | Result |
|---|---|
| `contacts.json` or `transfers.sqlite` | A backup from before the import gets the invoice back from the peer, but not the fact. The payment is then deducted twice, with nothing to show it |
| Post the total, and a credit note for the deduction | The whole total can be set off or exceed a limit before the credit note follows, and the real payment is then an overpayment |
| A field of a new kind of invoice entry | Atomic, but no peer of 0.3.0 accepts it, and an invoice that is already saved can never get it |
| An entry that changes nothing: an `Amend` without settings, whose number is JSON | Chosen. It precedes its invoice in the outbox, survives whatever the invoice survives, and every connected release accepts it |

The peer can read the notes. They have only numbers and amounts of its own invoices and payments. A number has 200 bytes, so a
partly paid invoice whose number has more than about 145 is refused.

## Using a deduction

`Account` shows a deduction as a payment of the day of the import. Rows, typed payments, returns and the rule that each amount is
booked once then needed no second mechanism, only their own test of similarity. A separate check that dismissed a matching row was
considered first. It would have had nothing to restore when that payment is returned.

Equal amounts are weak evidence: 500 of 1,000 may be the first half or the second. The first version took a row for the deduction
if it was more than 5 days older than the invoice's entry, and any equal credit note that was not later. That lost payments
([327](bugs/327.md) to [330](bugs/330.md)). Now the note has the import's date, and `Deduction::is_proven_by` decides for rows and
credit notes alike: the amount proves nothing if later money would have it too, because a file may be older than its import.

| Option for an equal row | Result |
|---|---|
| Always ask | Loses nothing, but asks about every partly paid invoice of a first import |
| Ask if it equals the open amount | Still loses the second of three instalments after an old export |
| Ask if the open amount is a multiple of it, unless it precedes the invoice | Chosen first. It lost a second equal payment of an irregular amount, so [deducted-money.md](deducted-money.md) has replaced it |

A payment that is taken for the deduction gets a note too. Reading the claims from `transfers.sqlite` was the alternative, but that
file can be lost, and it does not have a typed duplicate.

## Holds

Under ledger version 4 no credit lowers an import's hold. Its due amount follows from the log: what it holds, less what later
credits that name the invoice have paid and the ledger has not taken from it. The first formula used the hold's original amount.
It would have lowered a hold of release 0.3.0 a second time for a payment that had already ended its predecessor.

## Cost

One run each of 5,000 partly paid invoices on one trustline, on a busy machine. Release 0.3.0 was a release build and the new code
a development build, so the figures show only that nothing is quadratic.

| Seconds | 0.3.0 | With notes |
|---|---|---|
| First import | 1.1 | 2.6 |
| Repeat | 0.15 | 0.31 |
| Holding a part of each | 1.25 | 1.8 |
| A statement that pays a part of each hold | 1.4 | 6.5 |

Each such payment takes two more entries, the smaller hold and the release. With one query for each held invoice, that statement
took over 20 s.
