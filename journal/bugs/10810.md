# 10810: A raised invoice is never paid in full

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** Runs pay the first total.
- **Cause:** No entry could raise an invoice's total.
- **Fix:** A `correction` raises it, and the debtor approves the increase.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/raised_invoice_is_never_paid_in_full.py`, `corrected_total_is_clearable_once_approved`.
