# An announced payment that an export had deducted was booked again

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** The announcement named no invoice, and preceded the first import of the paid invoice. 0.3.0 has this too.
- **Cause:** The comparisons of rows and of typed payments assumed that an announcement follows the import of its invoices.
- **Fix:** An announcement proves other money only if it follows the invoice in the log ([deducted-money.md](../deducted-money.md)).
- **Test:** `books_no_announced_payment_that_a_later_export_has_deducted`, which was expected to fail before, and
  `books_no_announced_payment_without_a_decision_if_its_announcement_precedes_the_import`.
- **Cost:** A question for such an announcement.
