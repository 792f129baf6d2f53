# 12212: `default-set-off` on a restored node erases the other recovered terms

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The default delay fell from 48 hours to 0.
- **Cause:** The terms are one setting, and the change took its other fields from the backup.
- **Fix:** The gate refuses it until the restore has ended.
- **Cost:** None.
- **Test:** `restored_node_refuses_each_change_that_it_would_derive_from_its_state`, `checks/finds/operator/restored_default_terms_erase_record.py`.
