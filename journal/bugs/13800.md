# 13800: A second upgrade deletes a block

- **Status:** fixed. The fix of [12213](12213.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** A firm returned to its copy of 0.4.0, blocked a stolen key there and upgraded again. The record of the first upgrade deleted the block, and the thief's invoice was saved.
- **Cause:** Nothing orders two conversions, and that fix let the record prevail over all converted settings.
- **Fix:** It is undone except for account codes, where a deleted value makes an import ask.
- **Cost:** An older copy of 0.4.0 keeps its other settings again, as in 0.5.0.
- **Test:** `converted_settings_of_the_record_change_only_account_codes`; `checks/finds/operator/second_upgrade_deletes_block.py`, which needs release 0.4.0.
