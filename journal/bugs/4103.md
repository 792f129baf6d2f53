# 4103: `returned` restores nothing for a dismissed credit whose question has named another deduction

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: open.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 902293).
- **Symptom:** A credit of 300 that names no invoice is listed as a possible part of one invoice's deduction. A later export posts another invoice net of it,
  so the owner dismisses it. Its return is confirmed, and the debt stays 300 too low. The debit's message has no advice, and a later export is refused as a conflict.
- **Cause:** `may_include_credit` in `transfers/returns/deductions.rs` takes that dismissal for a denial of every deduction, although the question has named only one.
- **Fix:** Not tried. The denial could apply only to the named deduction. That makes `returned` raise debt in more cases, and debt that is wrongly restored can be
  set off, so it needs a test of two equal deductions first. Until then, issue an invoice for the return.
- **Test:** `restores_a_dismissed_payment_whose_question_has_named_another_deduction`, expected to fail.
- **Cost:** None.
