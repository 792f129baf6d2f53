# 445: A partly allocated receipt held too much

- **Status:** fixed.
- **Found by:** the model that fixed 438, with neighbours of that case.
- **Symptom:** Sage had allocated 400 of a receipt of 600 to an invoice of 1,000. If the node had the payment, the other 400
  was held. If an earlier file had the receipt unallocated, 800 was held instead of 600.
- **Cause:** A receipt was identified, and compared with the node's payments, by its unallocated amount.
- **Fix:** Its whole amount identifies it, and a payment of that amount explains the allocated part.
- **Test:** `holds_nothing_for_a_partly_allocated_receipt_that_the_node_has`, which was expected to fail before, and
  `holds_a_receipt_once_that_a_later_file_shows_as_partly_allocated`.
- **Cost:** Not measured.
