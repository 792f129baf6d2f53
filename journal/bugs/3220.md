# 3220: A refund to another payer is skipped if that payer has no larger credit in the last 60 days

- **Status:** fixed.
- **Found by:** a model, while it fixed bug 3215.
- **Symptom:** A parent company overpays a customer's invoice by 100, which is refunded after 70 days. The debit is skipped, so the
  debt stays 100 too low. So is an earlier refund of a part whose text names no invoice.
- **Cause:** Only a credit of the last 60 days connected that party with the trustline.
- **Fix:** A debit with a word such as `Refund` is listed on each trustline on which the store has a credit of the same party, of any
  age. If it names an invoice, that is only its trustline. A rule by the invoice number alone would also list refunds to other parties
  whose text has an equal number.
  `returned` ends its listings on the other trustlines. A first version did not, which
  `refund_to_the_payer_of_two_customers_restores_one_debt` showed.
- **Test:** `refund_of_an_old_overpayment_of_another_payer_is_listed`, which failed before, and
  `refund_to_another_payer_is_listed_without_an_invoice_in_its_text`.
- **Cost:** A question for each such refund. A statement with a refund that concerns no trustline scans `transfers.sqlite` once. Not
  measured.
