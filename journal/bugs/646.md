# A restore beside the current key kept the tokens of a replaced one

**Status:** Fixed, except for the case whose test is expected to fail.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** Beside an old `config.toml` and the current `identity.key`, the replaced token downloaded the new key.

**Cause:** `restore` took the age of the key file for that of the other files.

**Fix:** The tokens are compared too. If the key is a replacement and both tokens differ from those of the backup, or if the
backup has a replaced key and the same token, `restore` makes new tokens. Taking those of the backup was rejected, because the
owner may have changed them after a leak. Invitations follow [647](647.md). Files of three different keys (settings, backup and
key file, in that order) are not recognized.

**Test:** `restore_beside_the_current_key_ends_the_tokens_and_invitations_of_a_replaced_one`. It failed before the fix.

`restore_ends_the_tokens_of_settings_that_are_two_keys_old` is expected to fail.

**Cost:** After a key replacement, tokens that were edited by hand since the backup are replaced. `restore` prints that.
