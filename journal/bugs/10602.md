# 10602: Tryton's direct debit is set off

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice that is marked for a direct debit was clearable.
- **Cause:** The connector read no field of `account_payment`.
- **Fix:** A direct debit, a block, a payment order that is not booked, and a customer's mandate exclude the invoice. Mandates are readable only in the group Payment.
- **Cost:** Not measured.
- **Test:** `review/tryton_direct_debit`, `review/tryton_payment_module`.
