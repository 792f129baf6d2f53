# 12208: `holders.json` is not written again after a restore

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A portless firm that then lost its ledger dialed nobody.
- **Cause:** Only a change of the locator wrote it.
- **Fix:** Each start writes it if it is absent, damaged or old.
- **Cost:** None.
- **Test:** `restored_directory_writes_no_export_and_takes_no_unknown_token_for_a_revoked_one`, `checks/finds/operator/holder_copy_is_not_written_again.py`.
