# 10518: A repeat of a stale export takes the reversal of an assumed payment

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two periods' files had a written-off customer's 600 twice.
- **Cause:** A stale trustline closes no period, so its old period counted as new.
- **Fix:** A period that was exported after its end gets corrections only together with new set-offs.
- **Cost:** None measured.
- **Test:** `repeat_of_a_stale_export_leaves_the_reversal_to_the_next_period`, checks/finds/books/repeated_export_takes_write_off_reversal.py.
