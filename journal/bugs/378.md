# After an import without totals, deducted money without a date is booked

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It remains from the sixth day after the import.
- **Found by:** a model, while it fixed [301](301.md).
- **Symptom:** An invoice is posted with its open amount from a file without totals. The deducted payment is then announced late
  and confirmed, or typed without a date and equals the open amount. It is booked again.
- **Cause:** Without a total and a value date, these inputs equal those of an ordinary later payment.
- **Fix:** A row or a typed payment that is dated before its announcement is asked about, as after a file with totals. A payment
  without a date has arrived on the day of typing or earlier, so it is now as doubtful as one with that date: in the 5 days after the
  import, it needs a decision or a later value date. So does the undated confirmation of an announcement of those days, also after a
  file with totals if it fits into the deduction.
- **What stays open:** These two histories send the node the same bytes. (1) An invoice of 400 has 200 paid, an export without totals
  shows 200, and a week later the owner types that payment without a date. (2) An invoice of 200 is exported, paid a week later and
  typed. The second is how every payment of such a firm is recorded. The same holds for an announcement that comes a week after its money,
  and for a deducted payment of the last days that equals what a set-off has left. No hold helps, because the error makes the debt too
  low. The next export shows more open than the node, but so does each export of a program that lags behind the node.
- **Test:** `books_no_row_from_before_its_late_announcement_after_an_import_without_totals`,
  `confirms_no_late_announcement_of_deducted_money_without_a_date` and `books_no_undated_deducted_payment_that_equals_the_open_amount`,
  which failed before, and `confirms_an_announcement_that_may_be_deducted_only_with_its_value_date`. Expected to fail:
  `books_no_undated_deducted_half_that_is_typed_a_week_after_`, `confirms_no_undated_deducted_money_that_is_announced_a_week_after_`.
- **Cost:** One more question in each fixed case.
