# 10106: An announcement is saved for debt that a set-off has paid

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** After a loop and a dispute or an exclusion, the customer announces the invoice, and pays it again.
- **Cause:** The check saw only the lifted part of clearable invoices.
- **Fix:** An announcement is bounded by the unannounced debt less the credit.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/announcement_is_saved_for_debt_that_a_set_off_has_paid.py`, `announcement_needs_debt_that_no_set_off_has_paid`.
