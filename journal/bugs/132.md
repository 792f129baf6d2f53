# 132: `refused.txt` refused a new invoice on an intact disk

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** After a withdrawal under a clock that was a day ahead, each start gave out the same outbox positions. A valid invoice got
  that of a refused one.
- **Cause:** Positions were advanced past withdrawals, but not past refusals.
- **Fix:** They are advanced past both at each start.
- **Test:** `outbox_position_of_a_refused_document_is_not_given_to_a_later_one`, which failed first. The reproduction
  `refused_position_is_reused` passes.
- **Cost:** The file is read twice at a start.
