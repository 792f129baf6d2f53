# 10538: An attested day misses an export that a longer one overlaps

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The import deducted a booked 400 again.
- **Cause:** A record has only the set-offs beyond earlier exports, and a day selected whole records.
- **Fix:** `resolve_day` completes the records from the log. It refuses a day within an export, unless a closed export that ends by that day has the same set-offs.
- **Cost:** An attestation by day reads the notices of each trustline. Not measured.
- **Test:** `day_within_an_export_is_refused_unless_another_export_ends_on_it`, checks/finds/books/attested_day_misses_overlapped_export.py.
