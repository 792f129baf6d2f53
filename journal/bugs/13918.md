# 13918: A run's payment ends an omitted debit as a bank's charge

- **Status:** fixed in ledger version 11.
- **Found by:** a tester, which is a model.
- **Symptom:** A `typed` supplier omits a debit of 500, and confirms 460 for another bill. A later run pays 460 of the paid bill.
- **Cause:** The fix of [12705](12705.md) took a shortfall of up to a tenth for a charge.
- **Fix:** That fix is undone.
- **Cost:** [12705](12705.md) is open again.
- **Test:** `checks/finds/payrun/run_payment_ends_omitted_debit_as_a_charge.py`. Also `debit_stays_pending_until_payments_cover_all_of_it`.
