# 12204: `init` after a lost `config.toml` deletes `clearing off`

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A loop of 1,000.00 was cleared.
- **Cause:** The default of the new file counted as an edit.
- **Fix:** Only the values for which `init` has an option count as edits, and the others return from the settings. A restored node drops no override.
- **Cost:** None.
- **Test:** `init_beside_a_ledger_keeps_the_settings_that_it_has_no_option_for`, `checks/finds/operator/lost_config_drops_clearing_off.py`.
