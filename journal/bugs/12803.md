# 12803: A run's debit that is booked two days after its confirmation counts again

- **Status:** fixed, except for a first debit that is booked over six days after the confirmation, which counts again. Its fix causes [13903](13903.md) and [13912](13912.md).
- **Found by:** a tester, which is a model, as the rest of [12410](12410.md).
- **Symptom:** A run paid 0.00 of the next bill of 800.00.
- **Cause:** `classify_debit` allowed a debit with a run's reference only one day after the confirmation.
- **Fix:** It may follow by five more days if it names only closed invoices of its announcement. That let a second debit in another file pass for the first, so a note in the log now records the days, the account and the bank reference of the first (`payments::notes`). The announcement's confirmation no longer books a second debit.
- **Cost:** One entry for each debit of an announcement. Two debits of one day in separate files count as one unless their bank references or accounts differ.
- **Test:** `skips_a_debit_only_if_an_announcement_has_its_money`, `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/second_debit_of_a_run_is_taken_for_the_first.py`, and `checks/finds/payrun/run_debit_after_weekend_counts_twice.py`.
