# 12120: A payment with the word "Storno" in its text is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run paid its invoice again.
- **Cause:** A word of the payer's own text marked the row as a return, for which `classify_debit` reported no payment.
- **Fix:** A marked debit to a peer still counts if it names that peer's invoice, or the peer is only a supplier.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/payrun/payment_with_a_reversal_word_is_paid_again.py.
