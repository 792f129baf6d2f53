# A typed payment skipped the question about an unknown deduction

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** A credit was open before a file without totals posted its invoice. A typed payment then recorded it without a
  question.
- **Cause:** The check was left to the statement, which had not seen that invoice. A payment without invoices was never checked.
- **Fix:** Each typed payment is checked, unless it names a transfer whose message asks that question. One without invoices is
  compared with the latest such import.
- **Test:** `asks_before_it_records_an_open_credit_that_a_later_file_without_totals_may_have_deducted`,
  `records_a_credit_whose_message_has_asked_about_an_unknown_deduction`.
- **Cost:** A question in those cases.
