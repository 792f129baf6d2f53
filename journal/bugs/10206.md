# 10206: `block` on a restored node blocks the wrong key, and erases the right block

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A stolen key got an invoice saved after the holder had returned.
- **Cause:** The key came from the old log, and one setting held both the approval and the block.
- **Fix:** A node that may be behind stores a separate block, which covers every key until an approval or an unblock.
- **Cost:** None. The trustline shows the key that the node knew at the block.
- **Test:** `block_of_a_restored_node_covers_the_key_that_its_holder_returns`, `checks/finds/operator/block_on_restored_node_has_no_effect.py`.
