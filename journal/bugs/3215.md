# 3215: A refund is skipped if its payer has no larger credit in the last 60 days

- **Status:** open.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** An overpayment of 100 is refunded after 70 days. The debit is skipped, so the debt stays 100 too low.
- **Cause:** A debit is listed only with a credit that it may return, and those are compared for 60 days.
- **Fix:** None was tried, for lack of time. `returned` needs a counterpart, so such a refund needs a longer search or a decision
  of its own.
- **Test:** `refund_of_an_old_overpayment_is_listed`, which is expected to fail.
