# 11427: An old copy accepts revoked logins while no holder answers

- **Status:** narrowed.
- **Found by:** a review (a model).
- **Symptom:** A revoked owner could read the recovery phrase.
- **Cause:** An old copy looks like a restart.
- **Fix:** Until a holder has answered, a named login from before the process cannot read the phrase, download a backup, replace the key, or add or change a login. Its other requests still pass: see [the decision](../stale-state.md).
- **Cost:** With all holders off, an owner needs the phrase or `api_token` for those.
- **Test:** `old_copy_pays_nothing_and_shows_no_secret_to_a_login_until_a_holder_answers`. `operator/old_copy_without_holders_accepts_revoked_owner` is expected to fail.
