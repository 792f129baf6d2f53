# 10112: A refused credit note leaves a raised limit

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `--raise-limit` raised the own limit, and the limit of the peer then refused the credit note.
- **Cause:** The raise was booked before the refusal.
- **Fix:** The service compares the amount with both limits before it submits anything.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/refused_credit_note_leaves_a_raised_limit.py`.
