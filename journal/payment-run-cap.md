# The cap of a payment run

## Problem
The planner bounded each bill, and dropped money that exceeded the invoices that it named. So it paid reissued and misquoted bills twice
([10401](bugs/10401.md), [10423](bugs/10423.md)). It also deducted one credit several times ([10414](bugs/10414.md), [10415](bugs/10415.md)).

## Decision
The bounds of each bill stay. All other money lowers the account, in one of two ways.

| Money | Deducted from |
|---|---|
| Credit, open lifts, and a report beyond what is open of its invoices | The oldest bills |
| An announcement or a dispute beyond its invoice. A report on an announced invoice, or an own debit on one that an export has lowered | The bills that are not due, then the oldest |

The second kind is either counted already or pays another invoice. The run cannot overpay the account in either case, and in steady trade no bill is late.
The supplier's credit is not deducted from what the payables leave out already, nor the reverse. Announcements whose fifth day is posted absorb both.

## Options
They were compared by reasoning and by the table in `tests/bills.rs`.

| Option | Result |
|---|---|
| Use the clearable amount | It counts one transfer twice on purpose, so each run would deduct the last one |
| Deduct every report in full until its day is posted | A `typed` supplier need never post one, so each payment by hand would block the next bill ([10809](bugs/10809.md)). Payments of a report's day or later are therefore matched with it, by invoice, or by amount and value date |
| Deduct the second kind from due bills | With `books`, each bill is a week late |
| Pay a part of a bill for a doubt | With `books` and no payables its rest stays announced, so the whole bill waits |
| Refuse each download of an outdated file | Built first. It broke the promise that a lost file is written again, which the test of stored formats showed. Only the first download is refused |

The first planner failed on the ledger's own check of announcements, which added the credit to the paid announcement too. Both now count that money once.

No rule excludes underpayment, so the attention list has each overdue amount that runs leave out. It plans every supplier for that, at a cost that was not measured.

## Limits
- Taking the lower of the two firms' figures overpays if each has a credit that the other lacks. The excess becomes credit.
- A misquoted transfer counts as booked if the supplier later books another, unreported payment to the quoted invoice.
