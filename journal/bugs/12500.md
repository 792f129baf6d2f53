# 12500: `restore` reverts the backup's edits of `config.toml`

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 30b8baef.
- **Symptom:** An edit between the last start and the backup was lost, and debt was set off against `clearing = false`.
- **Cause:** The backup's file got the stamp 0, so its own ledger prevailed.
- **Fix:** A value that differs from that ledger's gets a stamp just after the ledger's latest. See [the decision](../stale-state.md).
- **Cost:** One read of the settings in `restore`; not measured.
- **Test:** `edit_in_a_backup_follows_its_ledger_and_precedes_later_runs`, `checks/finds/operator/restore_reverts_config_edit_of_backup.py`.
