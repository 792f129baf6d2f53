# A batch's payment left its transfer open

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** The answer said "It records transfer", and the transfer could be booked again.
- **Cause:** The link depended on a prediction that did not know the batch's invoice.
- **Fix:** The link is always made, and the review before the answer undoes it unless the payment is saved or queued.
- **Test:** In `tests/node/transfers`: `conservation::payment_records_its_transfer_only_if_its_batch_saves_it`, which failed
  with 0.3.0.
- **Cost:** None.
