# 249: Restored debt ignores an earlier export

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A paid invoice of 400 has an open return. An export shows 200 as open, after the return and a credit note.
  The decision `returned` then restores 400 without a hold, until the next import.
- **Cause:** The paid invoice had no remainder, so the export's reduction was neither held nor noted.
- **Fix:** If an export lacks a payment of an invoice and has a reduction that the remainder has no room for, a note keeps that
  amount. The review after a return holds it of the restored debt (`reconcile_restored_holds`). The model's exclusion is removed.
- **Test:** `holds_restored_debt_that_an_earlier_export_has_shown_as_credited`, which failed before.
- **Cost:** Restored debt may be held until the next import with `--release`, if the export only lagged.
