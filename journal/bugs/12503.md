# 12503: A copy from before the upgrade prevails over later edits of `config.toml`

- **Status:** fixed, except for an edit before the first upgraded start.
- **Found by:** a tester (a model), on real nodes of 30b8baef.
- **Symptom:** After a rollback to a snapshot of 0.5.0, clearing was on again.
- **Cause:** Without a baseline, each value got the present time.
- **Fix:** It gets a stamp just after the latest of the ledger beside it. An edit before the first upgraded start can have the same stamp as an older copy, and the copy prevails in that tie; the opposite caused [13806](13806.md).
- **Cost:** One read of the settings at the first start; not measured.
- **Test:** `directory_without_stamps_takes_an_edit_that_precedes_its_start`, `checks/finds/operator/copy_from_before_upgrade_overwrites_config.py`. Its `--trigger before-upgrade` has the tie.
