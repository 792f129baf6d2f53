# 11403: An old copy uses its old blocks while no holder answers

- **Status:** open.
- **Found by:** a review (a model).
- **Symptom:** An old copy of a directory saves an invoice of a key that the owner has blocked since.
- **Cause:** Its disk and its messages are those of a restart after which the holders are off.
- **Not fixed:** That restart must save invoices with the other partners. See [the decision](../stale-state.md#what-stays-open).
- **Test:** `checks/finds/operator/old_copy_without_holders_keeps_old_decisions.py` is expected to fail.
