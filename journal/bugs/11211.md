# 11211: A replaced invitation works again after a recovery

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** An accounts file lowered an invitation from 50,000 to 100. After a lost disk within the next second, the old one opened a trustline.
- **Cause:** `issue_invitations` answered before the holders had the change.
- **Fix:** It waits for the connected holders, as a revocation does.
- **Cost:** Each request that issues invitations waits for one round trip to the holders, and for at most 1 s. That was not measured.
- **Test:** `checks/finds/clients/replaced_invitation_returns_after_recovery.py`.
