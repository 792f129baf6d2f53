# A typed payment after the rollback of a whole directory is booked twice

- **Status:** open.
- **Found by:** a review of the fixes of payments, by a model.
- **Symptom:** A row is booked, and the data directory returns to an earlier snapshot. While the peer is away, the owner types
  that payment. It is queued without a question, and saved beside the row.
- **Cause:** No file on the node knows of the row or of the rollback ([805](805.md)), and the outbox sends the payment as soon as
  the log has caught up.
- **Fix:** None was built. To ask about each payment before a catch-up would stop an ERP whenever a peer is away after a restart.
  The ledger could refuse a queued payment that resembles a recovered one, but it cannot see that the owner has confirmed a second
  payment, whose debt would then be set off. A fix needs an outbox record that waits, with a hold, for the comparison of the
  transfers. That is a new stored format.
- **Test:** `books_no_typed_payment_whose_row_a_rollback_of_the_directory_has_hidden` is expected to fail.
- **Cost:** None.
