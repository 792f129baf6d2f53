# 396: A paid row without a total erases an unknown deduction

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200631).
- **Symptom:** An export without totals posts 800 of an invoice, net of a payment of 200. A later one lists the invoice as paid.
  The bank row of the 200 is then booked without a question.
- **Cause:** `normalize_sign` in `books/src/import/item.rs` gives a closed row its open amount of 0 as the total. `note_totals`
  noted that, so the invoice had no deduction.
- **Fix:** A total of 0 is not noted.
- **Test:** `books_no_deducted_payment_after_a_second_export_without_totals`, which failed before.
- **Cost:** Not measured.
