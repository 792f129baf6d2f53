# A credit note without a date was taken for the deduction

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** A credit note for the unpaid half, imported 60 days after its invoice, was `already_saved`, and the credited debt was
set off.

**Cause:** An equal amount was enough unless the credit note had a later date.

**Fix:** It must come with the invoice's first import, or have a date before that day and differ from the posted amount. Otherwise
it is `unclear` and its amount is held.

**Test:** `holds_a_credit_note_that_only_its_amount_links_to_the_deduction`, and the reproduction `undated_credit_note_is_lost`.

**Cost:** A question for a deducted credit note without a date, of the import's day, or of half the total.
