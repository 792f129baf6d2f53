# 3201: `returned` restores nothing for a credit that an export without totals has deducted

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** An export without totals posts an invoice as 600. Its credit of 400 is dismissed, as the message says, and is then
  returned. `returned` succeeds, and the debt stays 600.
- **Cause:** `returned` summed only the payments of the credit, and an unknown deduction has none.
- **Fix:** A dismissed credit that such a deduction may include is restored as a part of it, with the note that later exports
  need. If that credit is still open, `returned` for the debit is refused until the credit is decided. A debit that precedes the
  import restores nothing, because the export may include it; if it does not, the next export is refused as a conflict.
- **Test:** `return_restores_a_dismissed_credit_that_an_export_without_totals_has_deducted`, which failed before, and
  `return_restores_nothing_for_a_credit_that_has_lowered_no_debt`.
- **Cost:** A credit that was dismissed for another reason, and that the deduction may include, is restored too.
