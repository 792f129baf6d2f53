# 10542: A credit that is listed for two customers is recorded in full for both

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 2,000.00 were booked of 1,000.00.
- **Cause:** Each decision was compared only with its own listing.
- **Fix:** The payments of all listings and rests of a row may add up to its amount. More needs a confirmation.
- **Cost:** Not measured.
- **Test:** `lists_and_records_each_cent_of_a_row_once`, and checks/finds/books/shared_credit_recorded_for_both_customers.py.
