# 12116: A batch debit without amounts is shown to one supplier in full

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Its log had the sum and the text of a salary.
- **Cause:** The first name of a batch counted as its other party.
- **Fix:** A batch has no certain party, so a peer gets no text, and only the amount of the invoices that it names.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/payrun/batch_debit_shows_other_payees_to_supplier.py.
