# 12218: A restored node reports to a webhook that the owner has deleted

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** It sent its attention items to the backup's channel.
- **Cause:** The tasks started without a check for a restore.
- **Fix:** They send only the item `restored` while the node waits for its holders ([12506](12506.md)), and no summary until the restore has ended.
- **Cost:** A deleted channel learns that the firm was restored.
- **Test:** `checks/finds/operator/restored_node_notifies_deleted_webhook.py`.
