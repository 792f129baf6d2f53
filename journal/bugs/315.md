# A restore in place reopened a merged transfer

- **Status:** fixed.
- **Found by:** The review of the code (a model).
- **Symptom:** A decided transfer was open again.
- **Cause:** The restore added every transfer that the store lacked.
- **Fix:** The rows' table outlives a merged transfer, and tells it from an unknown one. The same rule lets a newer backup's
  decisions win over an older store.
- **Test:** In `tests/node/transfers`: `holds::restore_in_place_keeps_the_later_decisions_of_either_store`, which failed with
  0.3.0.
- **Cost:** None.
