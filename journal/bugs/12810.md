# 12810: Tryton: an invoice stays excluded after its block has ended

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Runs pay nothing of it until `exclude --release`, and attention is empty. Release 0.5.0 does not have it.
- **Cause:** `plan_exclusion` never ends an exclusion whose cause has ended.
- **Fix:** A note records each cause that a connector has shown. Once it shows none, and the log has what its row shows as paid, the import releases the invoice. It releases no exclusion of the owner, nor one of a file, whose status column may only have another value.
- **Cost:** Up to three entries for each such exclusion.
- **Test:** `checks/finds/payrun/tryton_unblocked_invoice_stays_excluded.py`.
