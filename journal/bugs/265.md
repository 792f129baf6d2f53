# 265: An older export posts an invoice that a receipt has covered

- **Status:** fixed by a question.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201131).
- **Symptom:** A day book's invoice of 1,200 is refused for a receipt of 600. An export from before the receipt then posts it, and
  all 1,200 are clearable.
- **Cause:** Only the cause of the refusal was noted, and any later file with open amounts or with receipts overrode it. A credit
  note that was refused because that invoice was not posted was forgotten too.
- **Fix:** The note has the covered part, and all credit of that file that the node lacks. The invoice is posted only net of that
  part, or once later payments and the differences in the new files add up to that credit (`refuse_covered_invoices`). A note for
  each receipt, with holds of its own, was rejected: it would hold other invoices beside the refused one.
- **Test:** `remembers_the_receipt_of_a_refused_invoice_for_an_older_export`, which failed before,
  `posts_an_invoice_that_a_receipt_has_covered_once_the_export_or_the_node_has_that` and
  `posts_no_invoice_that_the_refused_credit_note_of_an_earlier_file_may_reverse`.
- **Cost:** A question if the receipt has paid an invoice that the next export omits, and the node has no payment for it yet. The
  comparison is of sums, so other money of those days can stand for the receipt.
