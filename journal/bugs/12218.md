# 12218: A restored node reports to a webhook that the owner has deleted

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It sent its attention items to the backup's channel.
- **Cause:** The tasks started without a check for a restore.
- **Fix:** They send nothing while the node waits for its holders, and no summary until the restore has ended.
- **Cost:** No channel hears of a restore while the holders are off.
- **Test:** `checks/finds/operator/restored_node_notifies_deleted_webhook.py`.
