# 12126: A set-off that no export has is taken for the reduction of a row

- **Status:** fixed, unless set-offs and booked credits explain the whole reduction. Telling those apart needs the records of exports in the planner.
- **Found by:** a tester, which is a model.
- **Symptom:** Of 400.00 that a list showed as credited, only 100.00 were questioned.
- **Cause:** `list_unbooked_rows` assumed that the file has each earlier set-off that fits.
- **Fix:** If set-offs explain only a part of the reduction, the question has all of it, and names their amount.
- **Cost:** Not measured.
- **Test:** `lets_only_money_that_a_file_can_have_explain_its_row`, and checks/finds/payrun/unexported_set_off_suppresses_question_on_reduced_row.py.
