# 434: An assigned or disputed invoice was posted

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** A note such as `Factored, no direct payment` passed.
- **Cause:** The fix of 430 let a negated phrase cancel every other phrase of its sentence.
- **Fix:** That fix is undone.
- **Test:** `refuses_an_e_invoice_whose_terms_say_that_it_is_paid_or_assigned`.
- **Cost:** 430 is open again.
