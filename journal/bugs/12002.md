# 12002: A credit that a loop has cancelled also pays the next invoice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The cut-off then goes on account, and shows as paid twice.
- **Cause:** Applying a credit ignored the claims of lifts.
- **Fix:** A credit pays nothing while a lift has it.
- **Cost:** Not measured.
- **Test:** `credit_that_a_lift_has_taken_pays_no_invoice`.
