# 489: An unallocated credit note that equals a deduction is dropped after a later export

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open. It is a further case of [379](379.md).
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** An invoice of 1,000 is posted as 800 after a cheque of 200. A further credit note of 200 names it, and is held. The accounting
  program leaves that unallocated, and the next export lists only invoices, with 800 open. The hold ends, and 800 is clearable instead of 600
  until an export shows the allocation.
- **Cause:** A later export without a further reduction counts as proof that the credit note is the deduction.
- **Fix:** None is possible from these files: they are the same, byte for byte, if the credit note is the deduction, which is the ordinary case.
  The only other rule is to hold every such credit note until `--release`. Recording the cheque first avoids it, and so does an export with the open credit notes.
- **Test:** `holds_an_unallocated_credit_note_that_only_equals_the_deduction_after_a_later_export`, expected to fail.
- **Cost:** None.
