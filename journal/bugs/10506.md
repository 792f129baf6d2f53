# 10506: `exclude` hits last year's closed invoice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The answer is "Saved", and the open invoice of that number is set off.
- **Cause:** Excluding a closed invoice succeeded without effect.
- **Fix:** It is refused.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/exclude_hits_invoice_of_earlier_year.py`, `exclusion_of_a_closed_invoice_is_refused`.
