# 258: One payment explained an allocated and an unallocated receipt

- **Status:** partly fixed, for Sage audit trails.
- **Found by:** the fifth independent test of files, by a model.
- **Symptom:** The node had the first instalment of 300. The file had it as allocated, and a second one on account. Nothing was
  held.
- **Cause:** Allocated receipts were skipped before the payments were matched.
- **Fix:** They are matched too, and claim their payments. A payment of exactly the day of the unallocated receipt still records
  that one, and also explains the paid amount of its invoice.
- **Test:** `takes_the_payment_of_an_allocated_receipt_for_no_other_one`,
  `takes_a_payment_for_the_allocated_one_of_two_receipts_of_one_day`.
  `holds_an_allocated_receipt_whose_invoice_has_the_payment_of_an_unallocated_one` is expected to fail.
- **Cost:** One entry for each such payment in an import that has a missing receipt.
