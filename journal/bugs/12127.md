# 12127: A mistyped first currency keeps a trustline closed for good

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** Both openings are refused after the correction.
- **Cause:** `check_profile` compared with the issuer's own earlier currency.
- **Fix:** A side may change its currency until the other has opened. One that has closed needs `reopen`.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/wrong_first_currency_blocks_the_pair_for_good.py`, `first_side_corrects_its_currency_until_the_peer_opens`.
