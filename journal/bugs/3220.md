# 3220: A refund to another payer is skipped if that payer has no larger credit in the last 60 days

- **Status:** open.
- **Found by:** a model, while it fixed bug 3215.
- **Symptom:** A parent company overpays a customer's invoice by 100, which is refunded after 70 days. The debit is skipped, so the
  debt stays 100 too low.
- **Cause:** Only a credit of the last 60 days connects that party with the trustline.
- **Fix:** None was tried. A rule by the invoice number alone would also list refunds to other parties whose text has an equal number.
- **Test:** `refund_of_an_old_overpayment_of_another_payer_is_listed`, which is expected to fail.
