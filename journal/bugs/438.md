# 438: An unallocated receipt of an audit trail was ignored

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** Sage's `SA 600.00, Paid = N, Amount Paid = 0.00` was skipped, and the whole invoice was set off.
- **Cause:** In a file with a paid amount, every payment counted as applied.
- **Fix:** A payment's own paid amount says how much of it is applied: in Sage's layout, beside a paid flag, or if it is not
  zero. Elsewhere an empty cell or a zero still means that the column is only for invoices.
- **Test:** `reads_the_unallocated_part_of_a_receipt` failed before.
- **Cost:** Not measured.
