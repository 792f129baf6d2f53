# 10531: A supplier's refund is booked as a payment if both firms have used its number

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `Refund of invoice 1001` lowered another invoice of this firm.
- **Cause:** `classify_credit` never looked at the payables.
- **Fix:** A supplier's credit is a question if it has a word for a refund, or names a bill and no open invoice of this firm.
- **Cost:** Not measured.
- **Test:** `asks_about_a_credit_that_may_refund_a_bill`, and checks/finds/books/supplier_refund_booked_as_payment_by_equal_number.py.
