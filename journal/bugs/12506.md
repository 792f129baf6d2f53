# 12506: A restored node that waits for its holders notifies nobody

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 30b8baef.
- **Symptom:** It only queued documents, and no webhook reported that.
- **Cause:** The fix of [12218](12218.md) skipped every channel during the wait.
- **Fix:** Each channel gets the item `restored`, without a trustline. Other items follow the wait.
- **Cost:** A deleted channel gets that item too. Each start, and each holder's answer that does not end the wait, repeats it.
- **Test:** `restored_node_reports_only_that_it_waits_for_its_holder`, `checks/finds/operator/waiting_restore_is_never_notified.py`.
