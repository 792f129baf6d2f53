# Documented limits of statements and imports that lost money

## Bank statements

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed. Two equal rows in separate files are still one transfer if nothing else in the files contradicts an overlap.
- **Found by:** the journal (a model); all were documented limits.
- **Symptom:** two equal rows in separate CSV files counted as one. A changed status of a booked credit opened no transfer. An
  unmarked camt debit did not stop its credit.
- **Cause:** a row's identity was its content and its ordinal in its file. The other two were deliberate exceptions.
- **Fix:** a reversed, cancelled or unknown status of a booked credit opens a return. Any paired debit stops its credit until it is
  dismissed. A row without a reference or a balance remembers the other rows of its day, and an equal row is open if the two files
  cannot be overlapping exports of one list.
- **What stays open, and why no fix exists:** a second payment's file can equal the first file byte for byte, and a repeat of a file
  must be harmless. A question for every row that two files share would end overlapping statements without a question. A column
  with the bank's reference or the balance, or `--account`, tells the rows apart.
- **The two histories:** (1) A file with one row of 100 is imported twice. (2) The customer pays 100 twice on one day with one text, and the
  owner downloads the new rows after each. The node gets the same bytes. A hold until the next export would follow every repeat and
  every overlap, which are the ordinary case. The next export does hold the second payment
  (`next_export_holds_a_second_payment_whose_file_equals_that_of_the_first`), and a statement of the whole day books it.
- **Test:** in `tests/node/transfers`: `returns::changed_status_of_a_booked_credit_opens_a_return`,
  `returns::unmarked_camt_debit_stops_its_credit_until_it_is_dismissed`, `doubts::equal_row_among_other_rows_of_its_day_is_a_question`,
  which failed with 0.3.0. `doubts::second_payment_whose_file_equals_that_of_the_first_is_booked_or_held` is expected to fail.
- **Cost:** a refund of about the amount of an unbooked credit keeps that credit open until the refund is dismissed.

## An overpayment that pays a whole new invoice

- **Status:** fixed.
- **Found by:** the journal (a model); it was a documented limit.
- **Symptom:** the paid row was skipped with a warning, and the node kept the credit that the accounting program had used up.
- **Cause:** only partly open rows were compared with the node's credit.
- **Fix:** a paid new invoice counts too, unless it is over 45 days older than the credit. It is posted if the reductions equal the
  credit exactly, and is `unclear` if the credit may have paid it.
- **Test:** `posts_a_paid_invoice_that_an_overpayment_has_paid`, which failed before the fix, and
  `skips_a_paid_invoice_that_is_far_older_than_an_overpayment`.
- **Cost:** while a customer has credit that the files do not list, its small paid new invoices need a decision.
