# 665: After a restore, a statement booked a row again that was recorded in parts or at another firm

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed for parts that this release records, and for moves of the last 366 days. Earlier
  builds wrote no note of a part.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** A credit of 700 was recorded as 500 and 200 for two invoices, and the invoice that it names was posted later. After a restore, its
  statement booked 700 again without a question. So did a credit that was recorded at another customer.
- **Cause:** Only the store tied such a payment to its row. Its amount and invoices differ from the row's, and no import compares other trustlines.
- **Fix:** `transfers/lost_links.rs`. A payment that lacks its row's amount or date gets a note with the transfer's id, and its own number, amount and date.
  An open transfer is linked to the noted payments that the log has. A review of the listed trustline notes a transfer whose payment is saved on another one.
  Such a row is not booked, and to record it there needs a confirmation. It is not dismissed, because that payment may have recorded only a part.
- **Test:** In `transfers::restores`: `restore_books_no_row_again_that_was_recorded_in_parts` and `restore_books_no_row_again_that_was_recorded_at_another_firm`,
  which failed before. `note_of_a_withdrawn_part_links_no_other_payment` guards the new path.
- **Cost:** One entry for each such payment. The note of a move waits until the listed trustline has caught up, and a disk that is lost before that loses it.
- **Open:** An earlier build has recorded a bank row in parts for other invoices than it names, and a restored store lacks the row. Its statement
  books it again. Only the lost store tied those payments to the row. Expected to fail: `books_no_row_again_whose_parts_have_no_note`.
