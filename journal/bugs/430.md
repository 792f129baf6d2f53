# 430: Ordinary terms refused an e-invoice

- **Status:** fixed for the reported kinds. Other wording can still cause a question: 2 of 40 new terms did. See [447](447.md).
- **Found by:** the second and the fourth independent test of payments and imports, by models.
- **Symptom:** `2% discount for payment received within 10 days`, `No direct debit`, `Bereits bezahlt: 0,00 EUR` and the
  German extended retention of title refused each invoice of a firm.
- **Cause:** A phrase counted wherever it stood in a sentence without one of a few qualifiers.
- **Fix:** See [notes and terms](../notes-and-terms.md). A first fix, with exceptions for whole sentences, caused 434 and 436
  and was undone. Their tests pass.
- **Test:** `posts_an_e_invoice_whose_terms_only_mention_a_payment` was expected to fail before.
  `posts_an_e_invoice_with_general_terms`.
- **Cost:** See there.
