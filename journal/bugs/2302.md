# 2302: A returned payment recorded the receipt that replaced it

- **Status:** fixed.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** 500 was returned, and a day book had the new 500 of four days later. Nothing was held.
- **Cause:** The matching ignored returns.
- **Fix:** A payment that a return may have undone records only receipts from before that return. It has paid a restored invoice, and exceeds
  the return by at most a tenth. If the return restores no invoice, the amounts are equal.
- **Test:** `takes_a_returned_payment_only_for_a_receipt_that_precedes_the_return`.
- **Cost:** The log does not say which of two such payments was returned. A receipt of the other one that is dated after the return is held.
