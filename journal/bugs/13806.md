# 13806: The record reverts an edit of `config.toml` that it never had

- **Status:** fixed. The fix of [12503](12503.md) had caused it.
- **Found by:** a tester (a model), on real nodes of 8fc85212.
- **Symptom:** The owner returned to a copy of 0.5.0 and set `clearing = false`. The record's unedited value prevailed, and a loop was lifted.
- **Cause:** Both values had the same stamp, and the record prevailed in each tie.
- **Fix:** The node's own value prevails in a tie again, as in [13800](13800.md).
- **Cost:** An edit just before the first upgrade loses against an older copy again (12503).
- **Test:** `checks/finds/operator/record_reverts_config_edit_of_old_copy.py`, which needs release 0.5.0.
