# 714: Confirm receipt proposed another amount than its row

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** After an instalment or a credit note of 400, the row showed 600 and the form had 1,000.

**Cause:** The form always took `original_amount`.

**Fix:** If the two amounts differ, the form states both and proposes none. Proposing either lost: after an instalment 600
arrives, after a credit note usually 1,000, and only the bank statement tells.

**Test:** In `crates/node/web/tests`, `receipts.test.js`: "proposes no amount for an announcement that a ... has lowered",
and for row 302 "proposes the whole amount of an announcement for three invoices". A test in `transfers.test.js` relied on
the default, and now types the amount. The browser tests failed with the binary of 0.3.0.

**Cost:** The amount must be typed in these cases.
