# 10210: `recover` loses the bank rows of release 0.4.0

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** An invoice that a skipped credit had paid was set off.
- **Cause:** The rows stayed in `transfers.sqlite`, which no holder has.
- **Fix:** The first start copies the waiting credits and the keys of the booked rows into the settings.
- **Cost:** The record grows with those rows, and each bank import parses them. Not measured.
- **Test:** `settings_have_the_bank_rows_of_release_0_4_0`, `checks/finds/operator/recovery_after_upgrade_forgets_bank_rows.py`.
