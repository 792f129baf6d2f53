# A deducted payment or credit note was deducted again

**Status:** fixed for invoices whose total a file shows; without a total, earlier money needs a
decision, except a payment of exactly the open amount in the 5 days before the import, which is booked even if it was a deducted half.

**Found by:** clients, files (all models).

**Symptom:** An invoice of 1,000 with 400 paid was posted as 600, and the statement's 400 lowered it to 200. So did a prepayment
or a credit note.

**Cause:** The node kept only the open amount.

**Fix:** The import notes the total in the log ([import-notes.md](../import-notes.md)). The deduction then counts as a payment
with which rows and typed payments are compared, and a credit note is compared with it too. Only an exact amount whose date proves it
is taken for the same money. The first rule for that was too wide: see [327](327.md) to [333](333.md). Other candidates are held and asked about, and a typed credit note is asked about too.

The first version asked about every earlier payment of an invoice without a total. That stopped an ordinary month of Odoo exports.

**Test:** `compare/tests/credit_notes.rs`, whose tests of deductions failed before the fix, and `transfers/deductions.rs`. The
reproductions `part_payment_deducted_twice` and `applied_credit_note_deducted_twice` pass. Expected to fail:
`books_no_recent_half_that_a_file_without_totals_has_deducted`.

**Cost:** One more entry for each partly paid invoice, or for about ten invoices of a file without totals. A payment of the last 5
days before the import, or one of several that make up a deduction, needs a decision.
