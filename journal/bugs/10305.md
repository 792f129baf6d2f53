# 10305: After a confirmed restore, a late holder revives a revoked token and invitation

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The token read the recovery phrase.
- **Cause:** The confirmation removed only what the ledger had at that moment.
- **Fix:** The start of the restore is a setting, and each read of the settings drops the credentials, unused invitations and waiting acceptances that precede it.
- **Cost:** None.
- **Test:** `late_holder_revives_no_login_or_invitation_after_a_confirmed_restore`, `checks/finds/hosting/confirmed_restore_revives_logins.py`.
