# 12810: Tryton: an invoice stays excluded after its block has ended

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Runs pay nothing of it until `exclude --release`, and attention is empty. Release 0.5.0 does not have it.
- **Cause:** `plan_exclusion` never ends an exclusion whose cause has ended.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/tryton_unblocked_invoice_stays_excluded.py` is expected to fail.
