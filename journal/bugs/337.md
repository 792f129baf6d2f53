# 337: An announced payment that an export has deducted is booked again

- **Status:** open.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The announcement names no invoice, and precedes the first import of the paid invoice. 0.3.0 has this too.
- **Cause:** `find_max_similarity` assumes that an announcement follows the import of its invoices.
- **Fix:** Not tried. Compare the announcement's date with the deduction's.
- **Test:** `books_no_announced_payment_that_a_later_export_has_deducted` is expected to fail.
- **Cost:** None.
