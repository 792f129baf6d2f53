# 258: One payment explained an allocated and an unallocated receipt

- **Status:** fixed for Sage audit trails.
- **Found by:** the fifth independent test of files, by a model.
- **Symptom:** The node had the first instalment of 300. The file had it as allocated, and a second one on account. Nothing was
  held.
- **Cause:** Allocated receipts were skipped before the payments were matched.
- **Fix:** They are matched too, and claim their payments.
- **Test:** `takes_the_payment_of_an_allocated_receipt_for_no_other_one`.
- **Cost:** One entry for each such payment in an import that has a missing receipt.
