# A negative credit note became an invoice

**Status:** fixed.

**Found by:** files (a model).

**Symptom:** A credit note with negative totals raised the debt.

**Cause:** `normalize_sign` flipped its kind. Issuers use that sign in both meanings.

**Fix:** It is `unclear`, and the invoice that it names is held by its amount.

**Test:** `refuses_a_credit_note_with_negative_totals`. It failed before the fix.
`derives_the_kind_of_an_e_invoice_from_type_and_sign` asserted the flip, and now asserts the refusal.

**Cost:** Such a document is issued by hand.
