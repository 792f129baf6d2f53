# 6105: A complete list of payables did not bound a supplier without open invoices

- **Status:** fixed.
- **Found by:** the model of statements, seed 300004721.
- **Symptom:** A paid invoice that the supplier posted after the debtor's list was clearable, although that list covered its date.
- **Cause:** The import skipped each trustline without a row and without an open invoice.
- **Fix:** It states every trustline with a limit.
- **Test:** A line of the import's `scenarios.txt`.
- **Cost:** One entry for each such trustline and list.
