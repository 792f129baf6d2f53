# 12708: A firm without runs is told of unpaid bills

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Attention lists `unpaid_bills` for an overdue excluded or disputed bill. Release 0.5.0 does not have it.
- **Cause:** `list_payment_problems` takes any firm with a bank account for one that makes runs.
- **Fix:** Before its first run, a firm is told only about suppliers whose accounts it has approved, and not about excluded or disputed bills.
- **Cost:** If the first run pays nothing, only its own output has those causes.
- **Test:** `lists_overdue_amounts_that_runs_leave_out_with_a_command_that_ends_them`, and `checks/finds/payrun/firm_without_runs_is_told_of_unpaid_bills.py`.
