# 10204: `recover` and `restore` return an old `config.toml`

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A firm with `clearing = false` returned with clearing on and its former name.
- **Cause:** The file came from one partner's locator or from the backup, and was no part of the record.
- **Fix:** Each key is a setting with a stamp. See [the decision](../stale-state.md). A stale holder could also return a removed notification channel or a higher role after a confirmed restore. `merge_setting` now skips both if they precede the confirmation.
- **Cost:** One restart if the record has a later edit, and one commit at the first start and after an edit. After a confirmation, the owner sets such a channel or role again.
- **Test:** `recover_takes_the_latest_edit_of_each_setting_from_the_partner_or_the_holder`, `restored_node_announces_the_latest_profile` (which asserted the old name before), `checks/finds/operator/recover_takes_outdated_config.py`. `late_holder_grants_no_access_after_a_confirmed_restore`.
