# A queued invoice moved the date of its deduction

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** An invoice with 500 of 1,000 paid was imported while the peer was offline for 8 days. The second 500, paid the day
after the import, was `already_saved` and set off.

**Cause:** The deduction had the date on which the invoice was saved, and that of the current day while it was queued.

**Fix:** The note has the date of the import, also for a file without totals.

**Test:** `dates_a_deduction_by_its_import_although_the_invoice_is_saved_later`, and the reproduction
`queued_invoice_loses_payment`.

**Cost:** The notes change their form, which no release has written. The longest number of a partly paid invoice is 13 bytes
shorter. An invoice that stays refused gets a new note on each day on which it is imported.
