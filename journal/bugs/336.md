# 336: An e-invoice's prepaid amount is booked again

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The e-invoice was written after a part payment that followed its issue date. That bank row is booked without a question, as
  in 0.3.0.
- **Cause:** Since the fix of 327, `find_deduction` dates a prepayment by the issue date, and a row over 5 days later counts as other money.
- **Fix:** Not tried. Ask about a row that equals the prepaid amount, differs from the payable one and precedes the import.
- **Test:** `books_no_prepaid_amount_of_an_e_invoice_that_was_paid_after_its_issue_date` is expected to fail.
- **Cost:** None.
