# 12131: A customer that takes another firm's name gets that firm's bank credits

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 750.00 were booked without a question.
- **Cause:** The classifier trusted the current name of a peer.
- **Fix:** Only the name of its opening and its account code are exact. A new name needs a clear invoice number.
- **Cost:** A renamed peer's rows without a number are questions until its account code is that name.
- **Test:** `takes_a_new_name_or_an_account_holder_only_with_a_number`, and checks/finds/payrun/new_peer_name_takes_bank_credits.py.
