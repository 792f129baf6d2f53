# 392: A typed credit note is deducted again while an import holds its invoice

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201941).
- **Symptom:** An invoice of 600 is posted as 470, net of a credit note of 130. A later export holds 270 for a payment. The credit
  note is then typed with its date, and is saved without a question. The debt is 340, and the hold 140.
- **Cause:** `find_including_deduction` in `books/src/import/deductions.rs` takes any credit note up to the held amount as the
  answer to that hold, even if it equals the deduction and precedes the first import.
- **Fix:** A hold no longer answers the question, because it may be for other money. Nor does the hold of the same credit note
  after an import has refused it: a program that sends it by the API has decided nothing.
- **Test:** `asks_about_a_deducted_credit_note_while_its_invoice_is_held`, which failed before, and
  `asks_about_an_earlier_credit_note_by_each_route_whether_it_names_its_invoice_or_not`.
- **Cost:** The printed command of a difference needs `--yes` if its amount equals the invoice's deduction.
