# 456: An e-invoice's card and advance payments were ignored

- **Status:** fixed.
- **Found by:** a model that read the importer for [439](439.md).
- **Symptom:** An e-invoice was posted in full although it had a card's number under the code 1 for an undefined means of payment,
  or listed advance payments that its totals did not deduct.
- **Cause:** Only the code, the mandate and the prepaid total were read.
- **Fix:** Both make it `unclear`.
- **Test:** `refuses_an_e_invoice_that_names_a_card_under_another_means_of_payment`,
  `refuses_an_e_invoice_that_lists_more_advance_payments_than_it_deducts`.
- **Cost:** An invoice that lists advance payments and deducts them in its lines needs a decision.
