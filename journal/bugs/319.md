# A payment that was typed a week after its row was booked again

- **Status:** fixed.
- **Found by:** The independent test of the clients (a model).
- **Symptom:** No question was asked.
- **Cause:** Two dated payments were compared only within 5 days.
- **Fix:** An equal amount is a question for 45 days after a row, as in the other order.
- **Test:** In `tests/node/transfers`: `doubts::typed_payment_and_row_with_equal_amount_and_date_are_not_both_booked`, which
  failed with 0.3.0.
- **Cost:** An equal instalment by another route within 45 days is a question.
