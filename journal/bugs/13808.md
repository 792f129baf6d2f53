# 13808: `recover` deletes the skipped bank credits of 0.4.0

- **Status:** fixed. The fix of [12213](12213.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** After an ordinary recovery from three holders, a paid invoice was set off.
- **Cause:** Those settings have the stamp 0. The list of a record's converted settings omitted that stamp, and the deletion of what the list lacks did not.
- **Fix:** Only account codes with a stamp from 1 are deleted; see [13800](13800.md).
- **Cost:** None.
- **Test:** `converted_settings_of_the_record_change_only_account_codes`; `checks/finds/operator/recovery_deletes_converted_bank_credits.py`, which needs release 0.4.0.
