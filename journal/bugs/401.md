# A repeated import posted an invoice again

**Status:** fixed.

**Found by:** clients (a model).

**Symptom:** `417` was taken for `INV-417` once, and was posted on the repeat.

**Cause:** The prefix came from the latest invoice, which the first import had changed.

**Fix:** A row is compared with every saved or queued document of the trustline that ends with its digits, also by its noted
total. A lower open amount with the same date is `ambiguous_number`.

**Test:** `recognizes_a_number_without_its_prefix_whatever_was_saved_since`,
`recognizes_a_queued_or_partly_paid_invoice_without_its_prefix`. Both failed before the fix.

**Cost:** One scan of each listed trustline's documents per import; not measured.
