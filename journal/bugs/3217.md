# 3217: A return between an export without totals and its import restores nothing

- **Status:** open.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** An export has deducted a credit of 400, which is returned before that export is imported. After `dismiss` for the
  credit, `returned` restores nothing.
- **Cause:** The fix of 3201 assumes that an export includes each return that precedes its import. The file has neither its date
  nor totals.
- **Fix:** None was tried, for lack of time. To restore it always would count the debt twice after a later export, so the owner
  must be asked which it is.
- **Test:** `return_between_an_export_without_totals_and_its_import_restores_the_deduction`, which is expected to fail.
