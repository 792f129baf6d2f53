# 2304: An allocated credit note was dropped although the file lacked its invoice

- **Status:** fixed, as far as the file shows the allocation.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** February's file had a credit note of 200 that was allocated to January's invoice. All of that invoice was set off.
- **Cause:** Only receipts were compared with the paid amounts of the file's invoices.
- **Fix:** Credit notes are compared too. One for which the paid amounts leave no room, or that equals the excess of the allocations, is
  `unclear` and held, if the node has an open invoice that the file lacks. It is not posted, because its invoice may have been
  posted net of it, or never. In an export without receipts, payments of the listed invoices can hide it, as in 253.
- **Test:** `holds_an_allocated_credit_note_whose_invoice_the_file_lacks`,
  `holds_nothing_for_allocations_that_the_file_or_the_node_explains`.
- **Cost:** A credit note that was refunded, or whose invoice was never posted, may need a decision.
