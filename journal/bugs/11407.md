# 11407: A return that names no firm and no invoice is only printed

- **Status:** fixed for returns of the paid amount.
- **Found by:** a review by a model of the stated limits.
- **Symptom:** The debt stayed too low, and nothing was listed.
- **Cause:** A question needs a trustline, and nothing selected one.
- **Fix:** It is listed for each customer that has paid its amount within 30 days or in the same import. With another amount, as after a charge, it is still only reported.
- **Cost:** An import with such a return reads the payments of 30 days. Not measured.
- **Test:** `asks_about_rows_that_only_their_amount_or_bank_reference_identifies`.
