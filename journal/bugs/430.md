# Ordinary terms refused an e-invoice

**Status:** open. The fix below was tried and undone, because it caused 434 and 436. `--columns note=` stays.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** `2% discount for payment received within 10 days`, `Title passes after the goods have been paid in full` and `No
direct debit.` refused an invoice, or held a saved one. The remedy, `payment_method=`, also turned off the check for direct
debits.

**Cause:** A phrase counted wherever it stood in a sentence without a qualifier.

**Fix:** A phrase that terms also use, such as `been paid`, counts only before a word such as `after` in its clause, and without a
deadline such as `received within`. A denied direct debit is a phrase of its own. Adding `after` and `no` to the qualifiers was
rejected: `paid after a discount` and `Invoice no 7 has been paid` would pass. `--columns note=` accepts only the notes.

**Test:** `posts_an_e_invoice_whose_terms_only_mention_a_payment` is expected to fail.

**Cost:** Not measured.
