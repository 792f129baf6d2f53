# 12419: A debit with another bank reference is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** The paid 200.00 were set off.
- **Cause:** The fix of [12105](12105.md) took any equal debit of another file for the same.
- **Fix:** A debit's number has a hash of its file's format, and only one of another format can be the same.
- **Cost:** A debit that release 0.5.0 has reported counts again in another format, as it did then.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/books/debit_with_another_bank_reference_is_dropped.py.
