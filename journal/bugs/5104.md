# 5104: One transfer that two files dated differently was booked twice

- **Status:** fixed for files of one command, and for files that overlap. Open for two commands whose files have different date columns and
  share no day, because the log does not record a file's format.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** With `bank`, a file with value dates had 500 on the 6th, and one with booking dates on the 7th. Both were booked. 0.4.0 asked.
- **Cause:** Only a row of the same day and amount caused a question.
- **Fix:** A credit is also a question if a payment of its amount within 5 days is absent from its file, although the file covers that
  day, or although a file of the same command with other date columns has it. The amount only selects the question. Asking about every
  equal amount within 5 days was rejected: a customer that pays the same each day would cause a question for each daily statement.
- **Test:** `books_one_transfer_once_although_two_formats_date_it_differently`, whose first row failed before. The open part:
  `books_one_transfer_once_after_a_format_change_without_overlap`, expected to fail.
- **Cost:** Equal payments to two bank accounts within 5 days can cause a question. Each file reads a customer's payment numbers of its
  months once more. That was not timed.
