# A batch credit was booked for one payer

**Status:** fixed.

**Found by:** files (a model).

**Symptom:** A CSV credit of 350 with detail rows of 200 and 150, or a camt entry whose `NbOfTxs` exceeds its details, paid 350 of
one customer's invoice.

**Cause:** Detail rows were only joined to the text, and `NbOfTxs` was not read.

**Fix:** `bank/batches.rs` makes the credit ambiguous, and so open and held, if the rows below it have parts of its amount, if a
column counts several transactions, or if it has no payer and a batch label. camt compares `NbOfTxs` with the details. The batch
is not split, which would be a new format.

**Test:** `keeps_a_batch_open_whose_payers_are_not_all_known`; the file case `csv-batch`.
Each named test fails on the commit before the fix.

**Cost:** Each such batch needs a decision. One named payer may still list its invoices with their amounts.
