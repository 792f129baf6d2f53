# 3203: A returned cheque that was typed as several payments restores only one

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** A cheque of 800 is typed as 500 and 300. `returned` restores 500, and closes the whole debit.
- **Cause:** A debit of up to twice a payment counted as that payment and a charge.
- **Fix:** What exceeds the returned money by more than a small charge is an open debit of its own, which is paired again.
  Consecutive typed payments of one day are also compared by their sum. See [conserved returns](../return-conservation.md).
- **Test:** `return_restores_each_payment_as_which_its_cheque_was_typed` and
  `excess_of_a_return_stays_open_unless_it_is_a_charge`, which failed before.
- **Cost:** One decision for each payment, and one for a charge of over 50.00.
