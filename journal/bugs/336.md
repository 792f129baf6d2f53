# 336: An e-invoice's prepaid amount is booked again

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The e-invoice was written after a part payment that followed its issue date. That bank row is booked without a question, as
  in 0.3.0.
- **Cause:** The first fix of 327 dated a prepayment by the issue date, and a row over 5 days later counted as other money.
- **Fix:** It is dated by its import, like every deduction ([deducted-money.md](../deducted-money.md)).
- **Test:** `books_no_prepaid_amount_of_an_e_invoice_that_was_paid_after_its_issue_date`, which was expected to fail before.
  `books_a_payment_that_follows_an_e_invoice_with_an_equal_prepayment` asserted the guess, and now asserts the hold and the same final debt.
- **Cost:** A question for a payment between the issue and the import of such an e-invoice, until a row has claimed the prepayment.
