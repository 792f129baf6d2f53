# 12417: A returned payment also counts as this firm's payment of a bill

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** 400.00 of a bill with the same number stayed reported as paid.
- **Cause:** The fix of [12120](12120.md) counted each return that names a bill.
- **Fix:** A return that also names this firm's invoice is no payment, and `returned` ends such a report.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/books/returned_payment_counts_as_payment_of_a_bill.py.
