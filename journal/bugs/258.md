# 258: One payment explained an allocated and an unallocated receipt

- **Status:** fixed, for Sage audit trails. Other files do not list allocated receipts.
- **Found by:** the fifth independent test of files, by a model.
- **Symptom:** The node had the first instalment of 300. The file had it as allocated, and a second one on account. Nothing was
  held.
- **Cause:** Allocated receipts were skipped before the payments were matched. After the first fix, a payment of the day of the
  unallocated receipt still recorded that one, and also explained the paid amount of its invoice.
- **Fix:** They are matched too. One without a payment is held as far as the payments of unapplied receipts explain what the file's
  invoices show as paid.
- **Test:** `takes_the_payment_of_an_allocated_receipt_for_no_other_one`,
  `takes_a_payment_for_the_allocated_one_of_two_receipts_of_one_day`,
  `holds_an_allocated_receipt_whose_invoice_has_the_payment_of_an_unallocated_one`.
- **Cost:** See 2303.
