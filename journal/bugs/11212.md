# 11212: After a change of name, an unchanged accounts file revokes all invitations

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The repeated import replaced each open invitation.
- **Cause:** `is_same_offer` compared the whole profile.
- **Fix:** It compares the address and the currency. The opening takes the name from the current profile anyway.
- **Cost:** The preview of such an invitation shows the earlier name.
- **Test:** `checks/finds/clients/repeated_accounts_file_revokes_invitations.py`.
