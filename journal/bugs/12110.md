# 12110: A debit to a customer that has not posted its first invoice is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run paid that invoice again.
- **Cause:** `classify_debit` took a debit for a payment only if the peer had invoiced.
- **Fix:** It is one unless its text marks a refund or names this firm's invoice.
- **Cost:** An unmarked refund keeps as much of that peer's later invoices out of set-offs, until it is dismissed or its day is posted.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/payrun/debit_to_new_supplier_is_dropped.py.
