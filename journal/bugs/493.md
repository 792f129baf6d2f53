# 493: A credit note that preceded several invoices blocked them, or was held on each

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It was a regression of the fix of [480](480.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** A credit note of 100 names `INV-1` and `INV-2`, and is imported first. Both e-invoices were then refused. If they were issued
  without a file, 200 was held.
- **Cause:** Each invoice was noted as covered by the whole amount, and the credit note itself was noted only if it had one reference.
- **Fix:** It is noted for each reference, so the invoices are posted and its amount is held once. Nothing is held if the reductions of
  their rows add up to it. An invoice that is issued without a file holds only what the others do not. That hold stays after the credit note
  is saved, until an export with `--release`: it ends only with a credit that names its invoice.
- **Test:** `clears_no_credited_debt_if_a_credit_note_precedes_its_invoices`, which had asserted the refusal, and
  `holds_a_shared_credit_note_once_on_invoices_that_are_issued_without_a_file`. Both failed before the fix.
  `ends_the_hold_of_a_shared_credit_note_on_an_invoice_that_is_issued_without_a_file` is expected to fail.
- **Cost:** Further entries for each reference.
