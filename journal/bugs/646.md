# A restore beside the current key kept the tokens of a replaced one

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** Beside an old `config.toml` and the current `identity.key`, the replaced token downloaded the new key.

**Cause:** `restore` took the age of the key file for that of the other files.

**Fix:** A token that `replace-key` or `restore` makes ends with four bytes of a digest of its random part and its key. Beside a
replaced key, `restore` keeps the directory's tokens only if one has that mark of the current key, or is in a backup with that key. Otherwise it
makes new ones. Taking those of the backup was rejected, because the owner may have changed them after a leak. Comparing the tokens alone
was the first fix, and missed settings that were older than both the backup and the key file. Invitations follow [647](647.md).

**Test:** `restore_beside_the_current_key_ends_the_tokens_and_invitations_of_a_replaced_one` and
`restore_ends_the_tokens_of_settings_that_are_two_keys_old`. Each failed before its fix.

**Cost:** Such a token has 128 random bits instead of 160. After a key replacement, tokens that were edited by hand since the backup are
replaced, and so are those of an earlier release beside a backup with an older key. `restore` prints that.
