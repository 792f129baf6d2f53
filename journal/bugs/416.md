# A repeated Sage transaction was posted twice

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** Two overlapping audit trails in one file posted 2,000 for an invoice of 1,000.

**Cause:** Equal rows were always splits in Sage. Other layouts compared a line only with the first one.

**Fix:** A row is a repeat if an earlier row of its document has its transaction number and total, or, without such a number, its
cells. The invoice is then `unclear`. Only consecutive equal splits without numbers still add up.

**Test:** `stops_a_sage_transaction_that_is_listed_twice`; the reproduction `sage_repeated_transaction`.
Each named test fails on the commit before the fix.

**Cost:** One hash for each row. An invoice with two identical lines needs a decision.
