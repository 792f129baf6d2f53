# 296: A hold was lowered twice by two payments of one statement

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 405279).
- **Symptom:** 330 of 600 are held. One statement has 200 of that money and a later payment of 270. The remaining 130 are clearable.
- **Cause:** The ledger cut the hold to the remainder of 130, and the review then subtracted the 200 from that.
- **Fix:** What later credits of other money have cut counts toward the amount by which the review lowers a hold.
- **Test:** `keeps_the_rest_of_a_hold_that_other_money_cuts_before_its_review`.
- **Cost:** None.
