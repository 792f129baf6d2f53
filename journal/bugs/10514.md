# 10514: `--collected-customers all` does not cover a later customer

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A factored invoice was set off.
- **Cause:** Only the fact of an answer was stored.
- **Fix:** The answer `all` is stored. A later trustline opens without set-offs, and its first import declares it as collected.
- **Cost:** One more local setting. An answer given to 0.5.0 must be repeated.
- **Test:** `books/collected_all_skips_later_customers` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
