# 10209: A restored node imports against the exports of its backup

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A set-off of 400.00 was deducted twice.
- **Cause:** Each command had its own check for restored mode, and imports had none.
- **Fix:** [One gate](../stale-state.md) refuses every change that is not listed as exempt.
- **Cost:** A restored node takes no file until its holders have answered or its owner has confirmed.
- **Test:** `restored_node_refuses_each_change_that_it_would_derive_from_its_state`, `checks/finds/operator/import_after_restore_deducts_set_offs_twice.py`.
