# 10501: Recording a part of a transfer for another firm drops the rest

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Of 1,000.00, 400.00 were booked and 600.00 were neither booked nor listed.
- **Cause:** `plan_payment` listed the rest only if the payment was on the transfer's trustline.
- **Fix:** The rest precedes the payment on the transfer's trustline in both cases.
- **Cost:** Not measured.
- **Test:** `lists_and_records_each_cent_of_a_row_once`, and checks/finds/books/transfer_rest_lost_when_recorded_for_other_firm.py.
