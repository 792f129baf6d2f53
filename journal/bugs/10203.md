# 10203: `restore` deletes the logins and unused invitations of its backup

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** With all holders online, tokens got 401, and the next snapshot deleted them at the holders.
- **Cause:** `restore` left them to the record, but the node skips every segment that the backup's disk had sent.
- **Fix:** They are deleted only if the key is replaced. Restored mode suspends them, and now also waiting acceptances and the creation of an invited firm.
- **Cost:** None.
- **Test:** `restore_suspends_the_logins_and_invitations_of_its_backup_until_a_holder_answers`, `acceptance_of_a_backup_waits_until_a_holder_has_told_whether_it_has_ended`, `checks/finds/operator/restore_deletes_logins_and_invitations.py`.
