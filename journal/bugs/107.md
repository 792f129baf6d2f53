# A kill hides a saved invoice at the sequencer

**Status:** fixed

**Found by:** operator, core (models)

**Symptom:** A kill within 1 s of `saved` removed the invoice from the balance and the reports until the peer returned.

**Cause:** Only the trustline's record says that an entry is confirmed, and its write was deferred.

**Fix:** A reply and every API read wait for a changed record.

**Test:** simulation `answers::kill_just_after_each_answer_hides_nothing`, node
`answers::kill_hides_no_invoice_that_the_sequencer_has_shown`. Both failed before the fix.

**Cost:** A sequencer's own document waits for a second sync at its end, and a read can cause one. Not measured.
`firms_on_one_machine_queue_for_its_disk` now times the follower's invoice, which still needs one sync at each end.
