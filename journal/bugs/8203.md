# 8203: The books take a replaced key's block for one in effect

- **Status:** fixed.
- **Found by:** a check of the promises on real processes (by a model).
- **Symptom:** After [8201](8201.md), the record also returned the log with the new key. The trustline synced, but the notices listed its provisional amounts as final.
- **Cause:** The books compared the blocked key with the approved one, and the trustline also with its log.
- **Fix:** Both use `KeyPolicy::get_signing_key`.
- **Test:** `block_of_a_key_that_the_log_has_replaced_makes_no_amount_final`.
