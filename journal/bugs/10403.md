# 10403: A run's transfer is booked to the peer that holds the paying account

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The debt of the holder fell, and that of the payer stayed.
- **Cause:** `find_announcements` ignored references on other trustlines than that of the row's name.
- **Fix:** The reference selects the trustline, for credits and debits, unless its announcement ended before the row.
- **Cost:** Not measured.
- **Test:** `prefers_the_reference_of_a_run_to_names_and_numbers`, and checks/finds/payrun/run_transfer_is_booked_to_account_holder.py.
