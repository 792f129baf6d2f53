# 10905: Lists have only one of two provisional directions

- **Status:** fixed for the invoice list and ageing. The preview of a write-off (`BookedLog::finish`) was not changed.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice that a loop has cancelled shows no provisional amount.
- **Cause:** The dry run finalized one direction.
- **Fix:** It finalizes both.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/invoice_list_omits_one_provisional_direction.py`.
