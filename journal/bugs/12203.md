# 12203: A blocked key alone completes a restore

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A firm with two partners restores a backup from before a block, and saves the blocked key's invoice.
- **Cause:** One of two holders counted as enough, but the block had reached only the other.
- **Fix:** A restored node needs more than half of its holders.
- **Cost:** With two holders, both must answer, or the owner confirms. So `lift_of_a_replaced_key_ends_after_the_approvals`, which waited for one trustline before the second holder approved the key, now has both approve first after a lost ledger.
- **Test:** `blocked_one_of_two_holders_does_not_end_a_restore`; `operator/blocked_holder_completes_restore`.
