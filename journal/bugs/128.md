# 128: A queued dispute moved to the peer's later invoice

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** A dispute of the firm's own queued invoice 1001 held the peer's invoice 1001 instead, which was saved just before it. The own
  one was set off.
- **Cause:** The fix of 108 and 127 chose the direction again when the dispute was sent, and the peer's invoice wins a tie.
- **Fix:** The direction `receivable` is final once a complete log gives it: at the submission, or else at the end of the catch-up.
- **Test:** `queued_dispute_of_an_own_invoice_does_not_move_to_a_later_one_of_the_peer`, which fails without the fix. The reproduction
  `queued_dispute_changes_direction` passes.
- **Cost:** None measured.
