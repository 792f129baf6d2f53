# 3217: A return between an export without totals and its import restores nothing

- **Status:** fixed.
- **Found by:** a model, while it fixed bugs 3201 to 3207.
- **Symptom:** An export has deducted a credit of 400, which is returned before that export is imported. After `dismiss` for the
  credit, `returned` restores nothing.
- **Cause:** The fix of 3201 assumes that an export includes each return that precedes its import. The file has neither its date
  nor totals.
- **Fix:** The owner is asked as for a later return. The credit's message says to dismiss it only if the export lacks its return,
  and the debit's message says to dismiss it if the export includes it. `dismiss` and then `returned` restore the debt.
- **Cost:** For such a pair, `returned` is refused for the debit until the credit is decided. An owner who dismisses the credit and
  confirms a return that the export includes raises the debt too far.
- **Test:** `return_between_an_export_without_totals_and_its_import_restores_the_deduction`,
  `return_that_an_export_without_totals_includes_restores_nothing`.
