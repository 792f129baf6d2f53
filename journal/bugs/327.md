# A payment after an e-invoice was taken for its prepayment

**Status:** fixed for e-invoices and equal instalments. Open: a second payment of exactly the deduction is still skipped if a CSV
export lacks it, it precedes the import by over 5 days, the first payment is in no imported statement, and the open amount is no
multiple of it.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** An e-invoice of 1,000 with 500 prepaid was imported 30 days after its issue. The other 500, paid in between, was
`already_saved` and then set off. An old CSV export did the same.

**Cause:** The fix of [301](301.md) dated the deduction by the invoice's entry, and took any equal, older row for it.

**Fix:** A prepayment is dated by the issue date. A row that may be the next equal instalment is held and asked about, unless it
precedes its invoice ([import-notes.md](../import-notes.md)).

**Test:** `books_a_payment_that_follows_an_e_invoice_with_an_equal_prepayment`,
`skips_an_equal_instalment_only_if_it_precedes_its_invoice`, and the reproduction `prepaid_e_invoice_loses_payment`.
`books_only_the_second_of_two_equal_instalments` asserted the guess, and now asserts the question and the same final debt.
Expected to fail: `skips_no_second_payment_of_an_irregular_amount_that_an_old_export_lacks`.

**Cost:** One question for a deducted half, third or tenth that was paid after the invoice's date.
