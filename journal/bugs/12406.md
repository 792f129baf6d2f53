# 12406: A recorded refund is also deducted from the customer's later bill

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** A run paid 600.00 of 1,000.00.
- **Cause:** The fix of [12110](12110.md) reports the debit as a payment too, and `returned` did not end that.
- **Fix:** `returned` dismisses that report, and a debit to a mere customer needs a number in its text.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/books/recorded_refund_is_deducted_from_later_bill.py.
