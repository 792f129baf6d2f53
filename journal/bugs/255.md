# 255: A receipt that quoted a set-off notice was skipped

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A cheque of 700 with the number of a notice of 300 was taken for the notice, and 700 was set off.
- **Cause:** No amount was compared, and then only those of one file.
- **Fix:** It is a receipt if it exceeds the notice, or if other rows have the notice's amount. A note remembers that for later files.
- **No fix:** A smaller one that comes before any row of the notice equals a part of that notice.
- **Test:** `holds_a_receipt_that_quotes_a_notice`, `holds_a_smaller_receipt_that_quotes_a_notice_of_an_earlier_file`.
  `holds_a_smaller_receipt_that_quotes_an_unbooked_notice` is expected to fail.
- **Cost:** One entry for each notice that a file lists.
