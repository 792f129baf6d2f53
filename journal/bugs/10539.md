# 10539: A change of the source and back lets a late invoice be set off

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice of an attested day is not excluded.
- **Cause:** `change_source` forgot the posted day.
- **Fix:** An invoice of a day that another source has had is late.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/late_invoice_confirmed_after_source_round_trip.py`, `invoice_of_a_day_that_another_source_has_had_is_late`.
