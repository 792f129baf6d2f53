# A credit note was posted without its invoice

**Status:** fixed.

**Found by:** files (a model).

**Symptom:** The credit note of a cancelled invoice, or a refund to a card, lowered other debt.

**Cause:** `plan_row` credited the account whenever it found no invoice, and only invoices were checked for their means of
payment.

**Fix:** A credit note is `unclear` if the trustline lacks the invoice that it names, unless a file with open amounts shows it as
unapplied. So is one with the amount of a listed invoice that is not posted, and one that is refunded in another way than by
transfer.

**Test:** `posts_no_credit_note_whose_invoice_is_not_posted`, `refuses_a_credit_note_that_is_refunded_to_a_card`. Both failed
before the fix. `saves_a_credit_note_wherever_its_invoice_is` asserted the old rule for one row, and now asserts the refusal.

**Cost:** A credit note for an invoice from before the first import is issued by hand, unless its file has open amounts.
