# 10108: A restore drops an invoice that was withdrawn and queued again

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** The invoice is neither saved, queued nor refused.
- **Cause:** The second submission was skipped as a copy of the first, which the withdrawal then deleted. A submission after the restore joined the withdrawn position too.
- **Fix:** Endings apply before copies are compared, and the higher position prevails. A submission that resumes an earlier document while a holder has not answered writes the ending `resubmitted`.
- **Cost:** One setting for each such submission.
- **Test:** `invoice_that_is_issued_again_outlasts_its_withdrawal`; `core/restore_drops_an_invoice_that_was_withdrawn_and_queued_again`.
