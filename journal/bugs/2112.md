# 2112: A return is paired with the nearest equal credit, although it repeats the text of another

- **Status:** fixed.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 801117, 803323, 804083).
- **Symptom:** Two credits of 200 have the texts `TX-7011` and `Invoice INV-1113`. `Returned payment TX-7011` is paired with the second. The
  first is booked, and `returned` does not restore it.
- **Cause:** Only invoices, amounts and dates ranked the credits.
- **Fix:** Among equal amounts, a credit whose text the debit repeats comes first, unless the nearest shares an invoice with the debit. The text must
  have a digit or two words. An open debit also changes to such a credit of a later file.
- **Test:** `pairs_a_return_with_the_credit_whose_text_it_repeats` and `pairs_a_return_with_the_later_imported_credit_whose_text_it_repeats`,
  which failed before.
- **Cost:** None.
