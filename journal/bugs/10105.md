# 10105: `confirm-payment --duplicate` makes the firm's own hold of that number permanent

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule. A hold whose release key is taken already stays.
- **Found by:** a tester, which is a model.
- **Symptom:** `release` cannot end the firm's own announcement with the same reference.
- **Cause:** The acknowledgement took the release key of that number.
- **Fix:** It is numbered "duplicate of entry N", and a hold needs a number that no release has.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/duplicate_decision_takes_the_release_of_an_own_hold.py`, `hold_needs_a_number_that_no_release_has`.
