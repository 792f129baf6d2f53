# 12112: A transfer that is recorded for another firm is booked nowhere

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The command answered that nothing changed, the transfer was gone, and the paid 600.00 were set off.
- **Cause:** Its value date was within the opening export, so the other trustline took the payment as covered, although the bank had booked it later.
- **Fix:** Such a payment gets the booking date.
- **Cost:** Not measured.
- **Test:** `books_money_that_is_entered_by_hand_exactly_once`, and checks/finds/payrun/transfer_recorded_for_other_firm_vanishes.py.
