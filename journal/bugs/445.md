# 445: A partly allocated receipt holds too much

- **Status:** open. It holds debt that is owed, and sets off none that is not.
- **Found by:** the model that fixed 438, with neighbours of that case.
- **Symptom:** Sage has allocated 400 of a receipt of 600 to an invoice of 1,000. If the node has the payment, the other 400
  is held. If an earlier file had the receipt unallocated, 800 is held instead of 600.
- **Cause:** A receipt is identified, and compared with the node's payments, by its unallocated amount.
- **Fix:** Not attempted. Its whole amount must identify it, and its hold must shrink by what is allocated.
- **Test:** `holds_nothing_for_a_partly_allocated_receipt_that_the_node_has` is expected to fail.
- **Cost:** None.
