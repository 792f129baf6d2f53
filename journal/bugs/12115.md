# 12115: A cancelled credit is booked without a question if its file comes first

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance was 0.00 for a true 1,000.00.
- **Cause:** `plan_cancellation` saw only the payments of earlier files.
- **Fix:** Cancellations are planned after all files.
- **Cost:** Not measured.
- **Test:** `asks_about_a_cancelled_credit_in_any_order_of_the_files`, and checks/finds/payrun/cancellation_before_its_credit_is_ignored.py.
