# A credit that was recorded at another firm was new money in the next format

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** It could be booked twice without a question.
- **Cause:** Rows were compared only within their trustline.
- **Fix:** The store lists the moved transfers, and a row is also compared with those that came from its trustline. A move is
  undone if its payment is lost.
- **Test:** In `tests/node/transfers`: `doubts::credit_that_was_recorded_at_another_firm_is_known_in_another_format`, which
  failed with 0.3.0.
- **Cost:** The conversion of the store reads every transfer once.
