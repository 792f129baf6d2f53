# 12703: A supplier's restart while two of its holders are off stops all payments to it

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [10107](10107.md).
- **Symptom:** The supplier's own dispute on the opposite account waited for its holders. The customer's runs and announcements waited with it.
- **Cause:** Each delayed hold was reported to the peer, of either account.
- **Fix:** A hold of this firm's own debt is not reported while it waits for holders. A credit of the peer's debt still is, which [10801](10801.md) needs.
- **Cost:** The peer's `finalize` can pass such a hold, as in 0.5.0.
- **Test:** `checks/finds/payrun/absent_holders_of_a_supplier_stop_payments_to_it.py`.
