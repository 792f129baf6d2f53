# 10809: A booked transfer blocks later bills

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The next bill is left out for good, and nothing lists it.
- **Cause:** Only a later credit ended the debit, which the blocked run prevented.
- **Fix:** A run counts a debit once if a payment has its amount and a value date within five days. Otherwise the attention list names the command that ends it.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/user/booked_debit_blocks_later_bills.py`.
