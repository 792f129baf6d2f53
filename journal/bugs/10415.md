# 10415: A booked credit note is deducted again if the payables list it separately

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Runs pay 600.00 of 800.00.
- **Cause:** The list's credit was deducted from the ledger's remainders.
- **Fix:** [The cap of a run](../payment-run-cap.md) deducts each firm's credit only from its own figures. With `books`, a closed invoice counts only if the payables are newer than the export.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/run_deducts_booked_credit_note_again.py`.
