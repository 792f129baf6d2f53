# A payment after a lost ledger ends another announcement

**Status:** fixed

**Found by:** core, operator (models)

**Symptom:** The payment took the entry kind of version 2, and an exact repeat became a `conflict`.

**Cause:** The kind followed from the stored ledger version, which is 2 for an empty disk.

**Fix:** The replica chooses the kind when it sends the payment, and compares payments without their kind.

**Test:** simulation `answers::queued_payment_of_an_earlier_kind_ends_no_announcement_that_it_does_not_name`,
`repeats_that_an_old_disk_queues_are_neither_saved_nor_refused`. Both failed before the fix.

**Cost:** None. The simulator's campaign no longer produces payments of version 2 between current nodes.
