# 436: A paid e-invoice was posted

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** A note such as `The services provided have been paid in full` passed.
- **Cause:** The fix of 430 took `provided` for the start of a condition, and `before` for a deadline.
- **Fix:** That fix is undone.
- **Test:** `refuses_an_e_invoice_whose_terms_say_that_it_is_paid_or_assigned`.
- **Cost:** 430 is open again.
