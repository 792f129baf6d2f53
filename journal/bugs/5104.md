# 5104: One transfer that two files dated differently was booked twice

- **Status:** fixed.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** With `bank`, a file with value dates had 500 on the 6th, and one with booking dates on the 7th. Both were booked. 0.4.0 asked.
- **Cause:** Only a row of the same day and amount caused a question, and the log did not record a file's format.
- **Fix:** The number of an attestation has a hash of its files' formats. A credit is a question if a payment of its amount within 5 days
  is absent from a file that covers that day, or comes from another format. Asking about every equal amount within 5 days was
  rejected: a customer that pays the same each day would cause a question for each daily statement.
- **Test:** `books_one_transfer_once_although_two_formats_date_it_differently`, `books_one_transfer_once_after_a_format_change_without_overlap`.
- **Cost:** Equal payments to two bank accounts, or around a change of format, can cause a question.
