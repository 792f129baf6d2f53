# 492: A credit note that an export has divided among its invoices was deducted twice

- **Status:** fixed. One order of the files was a regression of the fix of [480](480.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** A credit note of 100 names two invoices, which an export posts as 450 of 500 each. The credit note was posted too, and the
  balance was 800 in place of 900.
- **Cause:** The whole amount was compared with each deduction, and exceeded each.
- **Fix:** The deductions of the named invoices are added up. The credit note counts as deducted only with an export and `--release`. It is
  posted if the export shows a further reduction of its amount, and is otherwise held. The first fix also took deductions of exactly its
  amount in one command as proof. A model then showed that payments of that sum make 900 clearable for 800, so that rule is gone.
- **Test:** `deducts_no_credit_note_again_that_an_export_has_divided_among_its_invoices`, which failed before the fix, and
  `holds_a_shared_credit_note_that_only_equals_the_payments_of_its_new_invoices`, which failed with the first fix.
- **Cost:** A shared credit note is held if one of its invoices was posted net of money that the node cannot identify.
