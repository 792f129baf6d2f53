# 9602: A lift that a duplicate instance has unlocked commits later

- **Status:** fixed on loops whose nodes all have ledger version 11. Release 0.5.0 gets a plain Poll.
- **Found by:** seed 22,005,816 of `random_faults_within`, at 71cf9bc4.
- **Symptom:** Among honest nodes, four edges of a 6-hop lift are unlocked, and all six commit 44 hours later. Debt that a bank row or a statement has closed in between would be overpaid, as after any [late commit](../../docs/lifts.md#unlocking). The seed has no such document.
- **Cause:** The initiator reveals, and its link to node 5 is cut, so only node 1 gets the secret. Node 1 goes to sleep before it signals a verdict, and a copy of it starts from a backup. The copy has a recovered lift and sends Poll downstream. At node 5 that counts as Cancel, so it unlocks, and the others follow. When the copy ends, the original signals its commit, which every node must accept from upstream.
- **Fix:** Node 1 sends RecoveredPoll for a recovered lift. It ends the lift as Poll does once the initiator answers, but unlocks nothing. Withholding the Poll instead would leave a recovered node n - 1 waiting for a week. Keeping every lock while the initiator is away would let one failure hold its whole loop.
- **Cost:** A new signal. If node 1 restarts, and node n - 1 also lacks the initiator before it has unlocked, the edges stay locked until that connection returns.
- **Test:** `duplicate_instance_of_the_first_node_unlocks_no_lift_that_the_original_has_committed`, which fails without the fix, and `recovered_poll_is_forwarded_and_ends_the_lift_but_does_not_unlock_it`.
