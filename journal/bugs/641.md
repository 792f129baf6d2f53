# A restore beside an earlier `config.toml` ran the new key with the replaced token

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** In a directory without `identity.key`, the replaced token downloaded a backup with the new key.

**Cause:** The backup's tokens were taken only if the directory had an older key.

**Fix:** If the backup's key has replaced another, files without a key count as older unless they have the backup's tokens. The
tokens and the unused invitations end before the key is written, so a repeat after a kill does the same.

**Test:** `restore_without_a_key_ends_older_tokens_after_a_fault_at_any_write`.
Seen to fail with the program from before the fix.

**Cost:** Tokens that were edited by hand after such a backup are replaced too; `restore` prints that.
