# 10505: After a change to `typed`, a posted day drops a pending payment

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It could not be entered again, and its invoice was set off.
- **Cause:** `plan_payment` kept a known number pending, and `plan_unbooked_credits` did not check typed payments.
- **Fix:** Entering it again books it, and a posted day turns it into a question.
- **Cost:** Not measured.
- **Test:** `keeps_a_typed_payment_across_a_change_of_the_source`, and checks/finds/books/pending_payment_dropped_after_change_to_typed.py.
