# 12122: After a payment without a number, each sales list makes the rest unpayable

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** Runs paid nothing of 700.
- **Cause:** As [12100](12100.md).
- **Fix:** As there.
- **Cost:** As there.
- **Test:** `payrun/unnamed_payment_makes_the_rest_unpayable` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
