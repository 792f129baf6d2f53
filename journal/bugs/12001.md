# 12001: A refusal that waits for the holders takes the reissued invoice with it

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** The invoice is refused for a limit that was raised before it was issued again.
- **Cause:** The submission joined the refused document.
- **Fix:** A submission of its number lists that refusal, and is a new document.
- **Cost:** None.
- **Test:** `refusal_that_waits_for_the_holders_takes_no_later_submission_with_it`; `core/hidden_refusal_takes_the_reissued_invoice`.
