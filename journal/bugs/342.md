# A lump sum was recorded beside the money that it includes

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A credit without invoice numbers included a deduction, or the payments that were typed for single invoices. In
  either order both were booked without a question.
- **Cause:** Only an equal amount or an exact sum was a doubt.
- **Fix:** What a transfer pays beyond the invoices that it names may include any typed payment of about its date. It may also
  include any deduction of a later import.
- **Test:** `asks_before_it_records_an_unnamed_credit_that_may_be_or_include_a_deduction`,
  `asks_about_a_typed_payment_that_a_recorded_payment_run_may_include`,
  `asks_before_it_records_a_payment_run_that_may_include_typed_payments`.
- **Cost:** A question for a typed payment within 5 days of such a transfer, or 45 days if it has no value date.
