# A bank statement was posted as invoices

**Status:** fixed in the node.

**Found by:** page (a model).

**Symptom:** `Date,Name,Amount,Reference` was read as invoices, with the remittance texts as numbers.

**Cause:** `Reference` counts as a number.

**Fix:** A file stops if a bank could have written every column, its numbers are in such a column, and either they are text or no
column says that the party is a customer.

**Test:** `refuses_a_file_that_may_be_a_bank_statement`. It failed before the fix.

**Cost:** Invoices in that shape need `--columns number=Reference`.
