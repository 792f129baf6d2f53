# 11210: A withdrawn opening returns

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The inviter withdrew its queued opening, and the retry of the invited node queued it again.
- **Cause:** `redeem_invitation` lacked the test for withdrawals that `resume_openings` has.
- **Fix:** A repeated redemption is refused as revoked if the side is unopened and its owner has withdrawn a document of that trustline.
- **Cost:** None known.
- **Test:** `checks/finds/clients/withdrawn_opening_returns.py`.
