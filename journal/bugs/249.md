# 249: Restored debt ignores an earlier export

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A paid invoice of 400 has an open return. An export shows 200 as open, after the return and a credit note.
  The decision `returned` then restores 400 without a hold, until the next import.
- **Cause:** Not traced.
- **Fix:** Not tried.
- **Test:** `holds_restored_debt_that_an_earlier_export_has_shown_as_credited` is expected to fail.
- **Cost:** None.
