# After an import without totals, deducted money without a date is booked

- **Status:** partly fixed.
- **Found by:** a model, while it fixed [301](301.md).
- **Symptom:** An invoice is posted with its open amount from a file without totals. The deducted payment is then announced late
  and confirmed, or typed without a date and equals the open amount. It is booked again.
- **Cause:** Without a total and a value date, these inputs equal those of an ordinary later payment.
- **Fix:** A row or a typed payment that is dated before its announcement is now asked about, as after a file with totals. The
  undated cases stay open: a question would stop every ordinary payment in the 45 days after such an import.
- **Test:** `books_no_row_from_before_its_late_announcement_after_an_import_without_totals`. Expected to fail:
  `confirms_no_late_announcement_of_deducted_money_without_a_date`,
  `books_no_undated_deducted_payment_that_equals_the_open_amount`.
- **Cost:** One more question in the fixed case.
