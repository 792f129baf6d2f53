# 255: A receipt that quoted a set-off notice was skipped

- **Status:** partly fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A cheque of 700 with the number of a notice of 300 was taken for the notice, and 700 was set off.
- **Cause:** No amount was compared.
- **Fix:** It is a receipt if it exceeds the notice, or if another row has the notice's amount. A smaller one alone cannot be told
  from a part of the notice.
- **Test:** `holds_a_receipt_that_quotes_a_notice`. `holds_a_smaller_receipt_that_quotes_a_notice_of_an_earlier_file` is expected
  to fail.
- **Cost:** Not measured.
