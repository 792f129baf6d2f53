# A client's disconnect cancelled its request halfway

- **Status:** fixed.
- **Found by:** The review of the code and the independent test of the clients (models).
- **Symptom:** A transfer had no hold, a remainder was never held, or the retry got 500.
- **Cause:** The server drops the handler of a closed connection.
- **Fix:** Each changing request runs in a task of its own, and a stop waits for these tasks. A kill has the same effect as the
  disconnect had, so the hold of a remainder is now stored with its transfer until it is saved.
- **Test:** In `tests/node/transfers`: `disconnects::statement_is_booked_and_held_in_full_after_its_client_disconnects`,
  `holds::remainder_is_held_although_its_first_hold_was_lost`, which failed with 0.3.0.
- **Cost:** One task for each changing request, and at most 4,096 of them. Not measured.
