# 11205: A repeated payment is booked again after a change of the source

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An export had its 300.00, and the repeat under `typed` lowered the balance again.
- **Cause:** `plan_payment` tested the decision before it looked for the earlier pending credit.
- **Fix:** A pending payment that a source has ended makes its repeat one, in any spelling.
- **Cost:** Not measured.
- **Test:** `keeps_a_typed_payment_across_a_change_of_the_source`, and checks/finds/clients/repeated_credit_is_booked_after_change_of_source.py.
