# A restore kept a replaced key instead of the backup's later one

**Status:** Fixed, except for the case whose test is expected to fail.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** Beside the keys K1 and K2, a backup with `lost K1` and K3 was restored, and the node ran with K2 and its token.

**Cause:** `compare_keys` took two keys that it could not order as a newer directory.

**Fix:** `restore` refuses them before its first write, names both keys, and says how to keep either. The exception is a directory
with a key from `--lost-key` beside a backup without one, as when a backup is found after the loss: the directory keeps its key,
and `restore` prints that. Taking the backup's key in the opposite case was rejected, because it would delete a seed that may be
the only copy.

**Test:** `restore_refuses_a_key_that_may_be_the_replaced_one`.
Seen to fail with the program from before the fix.

**Cost:** One manual step for such keys. The exception rests on the file's marker, not on the logs, so it is wrong if the
`--lost-key` was abandoned and the original key replaced later.
`restore_does_not_keep_the_key_of_an_abandoned_recovery` shows that, and is expected to fail.
