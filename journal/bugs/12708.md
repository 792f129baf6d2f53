# 12708: A firm without runs is told of unpaid bills

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Attention lists `unpaid_bills` for an overdue excluded or disputed bill. Release 0.5.0 does not have it.
- **Cause:** `list_payment_problems` takes any firm with a bank account for one that makes runs.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/payrun/firm_without_runs_is_told_of_unpaid_bills.py` is expected to fail.
