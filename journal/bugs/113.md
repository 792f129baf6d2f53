# The retry of a saved payment is listed as refused

**Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed (see the cost)

**Found by:** clients (a model)

**Symptom:** After a kill, the retry found no open transfer, got other defaults, and became a `conflict`.

**Cause:** The replica compared whole documents.

**Fix:** A payment that omits the invoices, the announcement or the date of the saved one is its repeat, as it already was in the
API. The refused hold of an open transfer is no longer listed either, because the next review derives it again. That hold, and not the
payment, was what the test of the open part had shown.

**Test:** simulation `answers::repeats_that_an_old_disk_queues_are_neither_saved_nor_refused`. It failed before the fix, and so did
the first case of `lists_neither_the_retry_of_a_saved_payment_nor_the_hold_of_its_row_as_refused`.
`retry_of_a_saved_payment_is_not_refused_although_a_statement_gives_it_more_defaults` shows the rest, and is expected to fail.

**Cost:** None. If `transfers.sqlite` is lost too, a retry can get more defaults than the original. It is then listed as a conflict, and
books nothing. To tell it from another payment under that number, the outbox would have to store which fields are defaults.
That is a new store format. Two ways without one were rejected after reading the code, and not built:

- `Submission::is_repeat_of` could ignore a date or invoices that the saved payment lacks. A second payment with the same number and
  amount, but a date that the owner has typed, would then be answered as saved and never booked.
- `fill_defaults` could skip the open transfers until the catch-up. After every restart with the peer offline, an ordinary payment
  would then lose the date and the invoices of its row.
