# A typed payment after the rollback of a whole directory is booked twice

- **Status:** fixed, if the peer's node proves the rollback ([805](805.md)).
- **Found by:** a review of the fixes of payments, by a model.
- **Symptom:** A row is booked, and the data directory returns to an earlier snapshot. While the peer is away, the owner types
  that payment. It is queued without a question, and saved beside the row.
- **Cause:** No file on the node knows of the row or of the rollback ([805](805.md)), and the outbox sends the payment as soon as
  the log has caught up.
- **Fix:** The lost row has grown the log, so the node [detects the rollback](../rollback-detection.md) before it sends anything,
  and moves the payment to the refusals. A sequencer before ledger version 5 sends no proof.
- **Test:** `books_no_typed_payment_whose_row_a_rollback_of_the_directory_has_hidden`. It failed before the fix.
- **Cost:** The owner issues the documents again that were queued on that trustline.
