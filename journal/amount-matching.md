# The last rules that matched amounts

## Problem

Two rules still guessed whether a decrease by the creditor's source is money that the debtor knows of. With `books`, a decrease of exactly the announced amount ended
the announcement ([7654](bugs/7654.md)). And a decrease was assumed to be in the debtor's list of payables, unless a report named its invoice ([7652](bugs/7652.md)).
The payment run corrected the second guess by itself, in `LaterDecreases`, so runs and set-offs disagreed about what is owed.

## Decision

In ledger version 10, only the debtor's list can say that it has a decrease, and it says so by its day. Until then the decrease counts as other money.

- Each invoice that stays open has one row with two sums since the list's day: the debtor's ended reports, and the source's decreases. The list less either sum is a bound.
  The lower one counts, so nothing decides whether the two are the same money.
- A statement shrinks an announcement by its decrease only once the list covers the announcement too.
- The first entry of version 10 records the earlier decreases at the account's last credit or posted day. The payment run plans on a copy with such an entry, which
  covers peers of 0.4.0. `LaterDecreases` is deleted.

| Option | Why not |
|---|---|
| Lower the list's bound by each decrease and by each report | The ordinary payment is both, and would count twice |
| Keep only the difference between the list and the remainder, without a row | It counts twice when the report ends first, and misses a list that is imported after the decrease |
| Nothing of an invoice is clearable while the two sources differ | A run would not pay the rest of a bill whose first part the supplier has not booked yet |
| End an announcement by both lists, without a decrease | A file that was never sent could no longer be cancelled |

## Cost

Only partly paid invoices are affected. If the supplier books a part on or after the day of a list that has it, that part is deducted twice until the next list. With `books`
and no list of payables, the rest of an invoice stays announced until the debtor releases that.
