# 664: A receipt that release 0.3.0 had held stayed held after its payment

- **Status:** fixed once its day book is imported again, before that payment.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** The receipt's bank row named another invoice and was booked. The held 500 stayed out of clearing until `--release`.
- **Cause:** That of bug 663. Also, a hold without a note of its floor counts as a difference that no receipt accounts for.
- **Fix:** After the parts of a covered receipt, the import notes a floor that is lower by their amount.
- **Test:** `ends_the_hold_of_an_earlier_release_when_its_receipt_is_recorded`, which failed before.
- **Cost:** None beyond that of bug 663.
