# 12803: A run's debit that is booked two days after its confirmation counts again

- **Status:** fixed.
- **Found by:** a tester, which is a model, as the rest of [12410](12410.md).
- **Symptom:** A run paid 0.00 of the next bill of 800.00.
- **Cause:** `classify_debit` allowed a debit with a run's reference only one day after the confirmation.
- **Fix:** It may follow by five more days if it names only closed invoices of its announcement.
- **Cost:** A skipped debit leaves no record, so only its date tells it from a copy in another file. A copy of the same amount within those days is skipped too, and a first debit after them counts again.
- **Test:** checks/finds/payrun/run_debit_after_weekend_counts_twice.py.
