# A restore kept a replaced key instead of the backup's later one

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** Beside the keys K1 and K2, a backup with `lost K1` and K3 was restored, and the node ran with K2 and its token.

**Cause:** `compare_keys` took two keys that it could not order as a newer directory.

**Fix:** `restore` refuses them before its first write, names both keys, and says how to keep either. At first a directory with a key from
`--lost-key` prevailed over a backup without one. That kept the key of a recovery that was abandoned before the original key was
replaced. The files are the same in both cases, so the exception is gone. A backup with only the first key still needs no decision.

**Test:** `restore_refuses_a_key_that_may_be_the_replaced_one` and `restore_does_not_keep_the_key_of_an_abandoned_recovery`. Each failed
before its fix. The first asserted the exception, and now asserts the refusal.

**Cost:** One manual step for such keys, also when a backup with a replaced key is found after the loss.
