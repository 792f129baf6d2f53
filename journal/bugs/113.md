# The retry of a saved payment is listed as refused

**Status:** partly fixed (see the cost)

**Found by:** clients (a model)

**Symptom:** After a kill, the retry found no open transfer, got other defaults, and became a `conflict`.

**Cause:** The replica compared whole documents.

**Fix:** A payment that omits the invoices, the announcement or the date of the saved one is its repeat, as it already was in the
API.

**Test:** simulation `answers::repeats_that_an_old_disk_queues_are_neither_saved_nor_refused`. It failed before the fix.
`retry_of_a_saved_payment_is_not_refused_although_a_statement_gives_it_more_defaults` shows the rest, and is expected to fail.

**Cost:** None. A retry that has more defaults than the original is still listed as a conflict, and books nothing.
