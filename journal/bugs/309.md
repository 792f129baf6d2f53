# Respelled references were new payments, and an amount alone closed a transfer

- **Status:** fixed.
- **Found by:** The independent test of the page (a model).
- **Symptom:** `TX-77`, `tx-77` and `TX 77` were three payments. A payment for another invoice closed a transfer of its amount.
- **Cause:** Payment numbers were compared exactly. Presumed invoices were ignored.
- **Fix:** A look-alike number with equal content is a repeat, and with a similar amount a question. An undated payment for
  other invoices than a transfer holds is a question. Asking also about one that names no invoice failed the reproduction
  `retried_payment_listed_as_refused`, so that one still records the transfer, and its answer says so.
- **Test:** In `tests/node/transfers`: `doubts::another_spelling_of_a_reference_is_a_repeat_or_a_question`,
  `doubts::payment_for_another_invoice_does_not_close_a_transfer_of_its_amount`, which failed with 0.3.0.
- **Cost:** Not measured by itself; see `../transfer-conservation.md`.
