# A failed `replace-key` kept invitations or locked out the commands

**Status:** Fixed.

**Found by:** A review of the code (by models).

**Symptom:** The new key accepted an old invitation, or the node refused the token in `config.toml`.

**Cause:** The invitations were revoked last, and the node did not restart after a partial write.

**Fix:** The order is invitations, tokens, key. Both files are written before either is renamed, the tokens are put back if the
key is not replaced, and the node restarts whenever its files have changed.

**Test:** `new_key_never_has_old_secrets_after_a_fault_at_any_write`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** A failed replacement may have revoked the invitations.
