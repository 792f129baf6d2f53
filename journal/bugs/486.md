# 486: An applied credit note with a negative total was refused in an export without types

- **Status:** fixed.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** The row `CN-1` with a total of -100 and nothing open was refused, as one that may be an invoice. The debt was right.
- **Cause:** Only the open amount was checked for a sign.
- **Fix:** If nothing is open, the sign of the total counts.
- **Test:** `skips_an_applied_credit_note_of_an_export_without_types`, which failed before.
- **Cost:** None.
