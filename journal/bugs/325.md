# The node's own export was booked as a statement

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** A set-off was booked again as a payment.
- **Cause:** Nothing looked for the notice's number.
- **Fix:** A row with a notice number as a whole cell is open. It is not skipped, because a payer may quote that number.
- **Test:** In `tests/node/transfers`: `doubts::own_export_of_a_set_off_is_not_booked_as_a_payment`, which failed with 0.3.0.
- **Cost:** None.
