# 12136: An import of over 500 files sets off an invoice before its credit note is sent

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The cancelled 1,000.00 were set off between two requests.
- **Cause:** `build_uploads` split the files in their order.
- **Fix:** A credit note and the e-invoices that it names share a request. One that names no invoice still follows in its order.
- **Cost:** Not measured.
- **Test:** checks/finds/payrun/credit_note_in_second_request_comes_too_late.py.
