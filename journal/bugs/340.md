# `returned` left the typed payment of the returned money

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** One file had a cheque that was typed before, and its return. `returned` on the credit closed both rows, and
  restored no debt.
- **Cause:** The pairing with the return overwrote the message about the typed payment, and the decision ignored that doubt.
- **Fix:** The message has both doubts, and `returned` is neither offered nor accepted until the first one is decided.
- **Test:** `restores_the_debt_of_a_typed_payment_whose_credit_and_return_are_in_one_file`.
- **Cost:** One more decision.
