# 12507: A late holder cancels the owner's `clearing off`

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 30b8baef.
- **Symptom:** The restored node restarted with clearing on, and set 1,000.00 off.
- **Cause:** The start ended each override whose configured value differed from `config.toml`, also after a merge of an earlier edit.
- **Fix:** `merge_config` moves an override with a later stamp onto the merged value, and stamps a new edit after the override.
- **Cost:** Two reads at each start; not measured.
- **Test:** `later_of_override_and_edit_prevails`, `checks/finds/operator/late_config_cancels_clearing_off.py`.
