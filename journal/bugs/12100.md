# 12100: Each sales list deducts a booked set-off again

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** Runs paid 400 of 700.
- **Cause:** Without a statement, a cap takes every set-off as unbooked. A posted day ends it, but each list renewed it before that.
- **Fix:** A row that repeats an earlier cap issues none, unless it is void or the posted day has raised a question about it.
- **Cost:** The rest still waits for one posted day after the first such list. An import with a reduced row reads the numbers of the account's caps.
- **Test:** `payrun/booked_set_off_is_deducted_twice_by_sales_list` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
