# 3213: A skipped credit holds a new invoice although no transfer is open

- **Status:** fixed.
- **Found by:** an independent test of 182bec2 by a model.
- **Symptom:** A skipped credit is 200 days old when an invoice with its number is posted. The invoice is held for good, and
  nothing is listed. The hold of a credit that a typed payment records stays until the next entry.
- **Cause:** The credits in memory were filtered by age only when they were loaded, and the review filtered them again, so it
  never knew the hold. A recorded credit became booked only in the next review.
- **Fix:** The age is checked when the invoice arrives. The review lists a credit of any age that has a hold, and verifies its
  payment at once.
- **Test:** `credit_that_has_aged_in_memory_holds_no_invoice`, which was not run before the fix, and
  `credit_that_a_typed_payment_records_keeps_no_hold_of_a_later_invoice`.
- **Cost:** None was measured.
