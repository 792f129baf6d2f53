# 12205: `recover`, `backup --move` and `restore` destroy the recovery record

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A queued invoice and the settings were gone.
- **Cause:** An export of a restored directory claimed to lack nothing.
- **Fix:** It is refused. An ordinary backup of that directory can go to a host.
- **Cost:** A restored firm moves only after its recovery.
- **Test:** `restored_directory_writes_no_export_and_takes_no_unknown_token_for_a_revoked_one`, `checks/finds/operator/export_of_recovered_directory_destroys_record.py`.
