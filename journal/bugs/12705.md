# 12705: A bank's charge keeps a whole debit pending

- **Status:** fixed in ledger version 11, for a charge of up to a tenth of the transfer.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, the supplier books 495.00 of a debit of 500.00 and credits 5.00. Later runs leave out 500.00 until the customer dismisses the debit. Release 0.5.0 does not have it.
- **Cause:** `take_entered_payments` is all or nothing, and counts no credit note.
- **Fix:** Only the shortfall stays pending, unless a credit note has exactly that amount. Ending the debit would also end a small transfer that the supplier has omitted. A larger shortfall still keeps all of it, since an unreported payment may have covered the rest.
- **Cost:** One row for each day with a credit note. The debit counts in full until a payment that is dated 20 days later.
- **Test:** `only_the_charge_of_a_bank_stays_pending_of_a_debit`, and `checks/finds/payrun/bank_charge_keeps_a_debit_pending_for_good.py`.
