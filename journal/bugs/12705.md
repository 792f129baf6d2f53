# 12705: A bank's charge keeps a whole debit pending

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, the supplier books 495.00 of a debit of 500.00 and credits 5.00. Later runs leave out 500.00 until the customer dismisses the debit. Release 0.5.0 does not have it.
- **Cause:** `take_entered_payments` is all or nothing, and counts no credit note.
- **Not fixed:** Keeping only a shortfall of up to a tenth pending was tried and undone. It took the payment of another bill for the debit, so a run paid twice ([13918](13918.md)).
- **Test:** `checks/finds/payrun/bank_charge_keeps_a_debit_pending_for_good.py` is expected to fail.
