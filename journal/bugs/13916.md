# 13916: The message of a posted opening invoice advises to record its booked payment

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice that is posted because a statement has its payment says that earlier bank rows do not count.
- **Cause:** `post_invoice` chose the message by the issue date alone.
- **Fix:** A paid row without a paid date says that the statement books its money.
- **Cost:** None.
- **Test:** `checks/finds/books/opening_invoice_message_advises_second_payment.py`.
