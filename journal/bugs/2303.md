# 2303: The payment of an allocated receipt also recorded the next file's equal receipt

- **Status:** fixed.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** Weekly audit trails had instalments of 500. The node had only the first, and nothing was held for the second.
- **Cause:** An allocated receipt claimed its payment only beside a missing receipt of the same file.
- **Fix:** It is noted, and takes part in every later assignment, also if its payment arrives later. See
  [receipt-matching.md](../receipt-matching.md). Files that earlier versions imported have no such notes until they are imported again.
- **Test:** `takes_the_payment_of_an_allocated_receipt_for_none_of_a_later_file`.
- **Cost:** Two entries for each allocated receipt.
