# 11209: An expired acceptance opens the trustline

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The inviter opened its side by key after the expiry, and the invited node opened its own with the expired limits.
- **Cause:** Any dial of the inviter counted as its answer, for inviters of early releases that made no second offer. Expired acceptances were candidates too.
- **Fix:** Only an explicit result completes an acceptance, and only an unexpired one. The rule for a dial is deleted, since a revoked invitation took effect through it too.
- **Cost:** If the result is lost until the expiry, only the inviter's side is open, and the firms need a new invitation.
- **Test:** `checks/finds/clients/expired_acceptance_opens_trustline.py`.
