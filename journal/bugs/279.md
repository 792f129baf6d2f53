# 279: An invoice that is issued by hand after a refusal makes paid debt clearable

- **Status:** fixed. The questions of 393 to 395 had made it more likely.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300706, 301173, 401273, 500367, 501684).
- **Symptom:** An import refuses a reduced invoice, because the node may have its credit on another one. The owner issues it with
  that credit, as the message says. The other invoice was held as if the credit were its own, so that much too much is clearable.
- **Cause:** Nothing compared an invoice without a file with what the file had shown.
- **Fix:** For 45 days, such an invoice enters the outbox together with a hold of what it exceeds the noted open amount by
  (`import/refused_invoices.rs`). The next export ends that hold if the credit explains it.
- **Test:** `holds_a_paid_invoice_that_is_issued_by_hand_for_its_recorded_payment` and
  `holds_the_credited_part_of_an_invoice_that_is_issued_by_hand`, whose histories failed before.
- **Cost:** That hold, until the next import. The trustline is reviewed after each change during those days.
