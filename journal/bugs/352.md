# 352: A credit that was recorded right after its invoice paid another one

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 501112, 300406).
- **Symptom:** An open credit names an invoice that is posted later. If it was recorded a moment after that, it paid the oldest
  invoice, and the paid one could be set off.
- **Cause:** Only the review in the background searched the credit's text again.
- **Fix:** A payment searches the text of the transfer that it records.
- **Test:** `pays_the_invoice_that_a_credit_names_if_that_was_posted_just_before`. Without the fix it depends on the review's timing.
- **Cost:** None.
