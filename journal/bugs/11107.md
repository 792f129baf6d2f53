# 11107: "Paid twice" is missing after 128 set-offs

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** `paid_twice` stays zero.
- **Cause:** The search read only the last 128 set-offs.
- **Fix:** It reads further, within half of the author's scan quota.
- **Cost:** Not measured.
- **Test:** `checks/finds/stress/paid_twice_missing_after_128_set_offs.py`, `payment_after_many_set_offs_is_marked_as_paid_twice`.
