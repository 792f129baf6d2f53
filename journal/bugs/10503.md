# 10503: A queued attestation outlives the refused payment before it

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** A loop sets off the paid invoice after the reconnection.
- **Cause:** A limit refused the payment, and the posted day was saved.
- **Fix:** No limit refuses a payment.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/queued_attestation_outlives_refused_payment.py`.
- **Other causes of a refusal:** The outbox then queues a question with the amount, which outlasts posted days (`queued_credit_that_is_refused_becomes_a_question`). Under the number of the payment itself, that question broke P1 in six seeds of the campaign, so it has its own.
