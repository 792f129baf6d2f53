# A deducted payment or credit note was deducted again

**Status:** fixed.

**Found by:** clients, files (all models).

**Symptom:** An invoice of 1,000 with 400 paid was posted as 600, and the statement's 400 lowered it to 200. So did a prepayment
or a credit note.

**Cause:** The node kept only the open amount.

**Fix:** The import notes the total in the log ([import-notes.md](../import-notes.md)). The deduction then counts as a payment
with which rows and typed payments are compared, and a credit note is compared with it too. Money is skipped or booked only on proof
([deducted-money.md](../deducted-money.md)), and is otherwise held and asked about. The first rules guessed: see [327](327.md) to
[337](337.md). One of them booked a recent payment of the open amount if the file had no totals, although it may be a deducted half.

**Test:** `compare/tests/credit_notes.rs`, whose tests of deductions failed before the fix, and `transfers/deductions.rs`. The
reproductions `part_payment_deducted_twice` and `applied_credit_note_deducted_twice` pass. So does
`books_no_recent_half_that_a_file_without_totals_has_deducted`, which was expected to fail before.

**Cost:** One more entry for each partly paid invoice, or for about ten invoices of a file without totals. Most payments that precede
the first import of such an invoice need a decision.
