# 292: A receipt's hold stayed after its payment was recorded

- **Status:** fixed for receipts that are imported from this version on.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** A day book's receipt of 600 holds the oldest invoice. Its payment names another invoice or none, and the hold stays.
- **Cause:** A receipt is first held as a difference, and only a credit that names the invoice lowered that hold. It cannot simply
  end, because it may also stand for what an export shows.
- **Fix:** A note has the part of such a hold that is not for receipts (`import/receipt_holds.rs`). A review lowers the hold to that
  part and the open receipts. The note names the holds, so a change that does not renew it leaves everything held.
- **Test:** `ends_the_hold_of_a_receipt_whose_payment_names_another_invoice`,
  `keeps_the_difference_of_an_export_when_a_receipt_on_its_invoice_is_recorded`.
- **Cost:** One more entry for each invoice that a day book holds. A day book that is imported together with an export keeps the old behaviour.
