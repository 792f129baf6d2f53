# 231: Unclear credit notes in two files shared one hold

- **Status:** fixed.
- **Found by:** the third independent test of payments and imports, by a model.
- **Symptom:** Credit notes of 100 and 150 that name no invoice were refused in two files. 150 was held instead of 250, and the rest
  was set off. With no open invoice, nothing was held for a later one. 0.3.0 posted both.
- **Cause:** `hold_doubtful_credit` took the maximum, and nothing recorded each credit note.
- **Fix:** Each refused credit note has a note and its own holds, which every review derives
  ([doubtful-credits.md](../doubtful-credits.md)). The same mistake left a credit note without a hold if it was refused as
  `ambiguous_number` or `conflict`, or if its invoice was paid in the meantime.
- **Test:** `compare/tests/doubts.rs`, and `sets_off_no_later_invoice_that_a_refused_credit_note_may_lower` on real nodes.
  `adds_the_holds_of_unclear_credit_notes_in_two_files` was expected to fail before.
- **Cost:** One note for each refused credit note. A credit note under another number no longer ends the hold. If an export also
  shows that credit as applied, both amounts are held until it is saved. Speed was not measured.
