# The retry of a saved payment is listed as refused

**Status:** fixed

**Found by:** clients (a model)

**Symptom:** After a kill, the retry found no open transfer, got other defaults, and became a `conflict`.

**Cause:** The replica compared whole documents.

**Fix:** A payment that omits the invoices, the announcement or the date of the saved one is its repeat, as it already was in the
API.

**Test:** simulation `answers::repeats_that_an_old_disk_queues_are_neither_saved_nor_refused`. It failed before the fix.

**Cost:** None. A retry that has more defaults than the original is still listed as a conflict, and books nothing.
