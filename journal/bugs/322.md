# A dismissed debit hid the real return

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The return was skipped.
- **Cause:** The credit stayed paired with the dismissed debit.
- **Fix:** Such a pairing ends, also in a store of 0.3.0.
- **Test:** In `tests/node/transfers`: `returns::return_after_a_dismissed_debit_finds_its_credit`, which failed with 0.3.0.
- **Cost:** None.
