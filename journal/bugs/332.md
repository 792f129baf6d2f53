# An announced payment was paired with a deduction

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** A row that named the payer's announcement and had its amount stayed open as the same money as a deduction of similar
amount.

**Cause:** Only the comparison of typed payments knew of announcements.

**Fix:** A row with the amount of its announcement is not compared with the deduction, unless it precedes an announcement for that
invoice.

**Test:** `books_an_announced_payment_of_the_amount_of_a_deduction`,
`confirms_no_announcement_by_a_deducted_row_that_precedes_it`, and the reproduction `announced_payment_is_taken_for_deduction`.

**Cost:** Not measured.
