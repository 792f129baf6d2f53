# 10530: A recorded question is booked again by its bank row

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A cheque of 400.00 lowered the debt twice.
- **Cause:** A row was compared only with earlier rows, and with payments from before the change to `bank`.
- **Fix:** It is a question if a payment by hand has its amount within 5 days, or its amount and invoice within 20.
- **Cost:** Not measured.
- **Test:** `asks_about_a_row_that_a_payment_by_hand_may_have`, and checks/finds/books/recorded_question_booked_again_by_bank_row.py.
