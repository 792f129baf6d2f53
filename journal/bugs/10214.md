# 10214: A killed `recover` can never be repeated

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Each repeat ended with "attempt to write a readonly database".
- **Cause:** The kill left a rollback journal, which a read-only connection cannot apply.
- **Fix:** A reader opens a ledger that has such a journal for writing.
- **Cost:** One `stat` for each opened reader.
- **Test:** `killed_recover_can_be_repeated_after_any_write`, `checks/finds/operator/killed_recover_cannot_be_repeated.py`.
