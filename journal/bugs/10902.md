# 10902: An announcement is saved for an invoice that a lift has locked

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The invoice stops being clearable during the lift. The customer pays it, and the lift commits too.
- **Cause:** The announcement waited only for reservations on clearable debt.
- **Fix:** It also waits for a locked lift that no clearable debt covers.
- **Cost:** Not measured.
- **Test:** `checks/finds/lifts/announcement_passes_a_locked_lift_of_its_invoice.py`, `announcement_waits_for_a_locked_lift_whose_invoice_is_no_longer_clearable`.
