# A statement's memory follows the earlier rows

**Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open.

**Found by:** journal (a model).

**Symptom:** Four bank files of 100,000 rows for one customer within three days take 1.6 GB. With four files of 25,000 open credits,
the node's peak was 183, 438, 533 and 797 MB.

**Cause:** `Register::load` decodes all open transfers of the trustline, because their holds are derived together.
`identify_transfers` adds all transfers within 14 days of the file, or 60 days if it has a debit.

**Fix:** None. Freeing the spare capacity of each decoded transfer's rows gave 702 MB in place of 797 MB in one run, and the same
growth, so it was dropped. A fix has to keep only the index keys in memory, read each candidate from the store, and derive the holds from
running sums. That changes each comparison that keeps a transfer from being booked twice, and was not tried. A second reading
counted about 100 uses of the loaded transfers in 16 files. It also rejected loading fewer outgoing debits: that could pass the test, whose
rows are debits, and would leave the open credits as they are.

**Test:** `imports_one_row_without_loading_the_earlier_rows_of_its_days`, which is expected to fail.

**Cost:** None.
