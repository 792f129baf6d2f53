# 10536: One transfer is booked for two firms while a peer is paused

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 1,200.00 were booked of 600.00.
- **Cause:** The dismissal followed only the answer to the other trustline's payment.
- **Fix:** `Transfer::find` looks for a saved or queued payment with its number on all trustlines. That also covers a kill before the dismissal.
- **Cost:** Two index queries per trustline for each decision. Not measured.
- **Test:** `lists_and_records_each_cent_of_a_row_once`, and checks/finds/books/transfer_recorded_twice_while_peer_is_paused.py.
