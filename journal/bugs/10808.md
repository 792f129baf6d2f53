# 10808: With `books`, a credit note does not end its dispute

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A run pays 400.00 of 700.00 until `release`.
- **Cause:** A statement does not say what has lowered a row.
- **Fix:** None. If a pending credit note ended the dispute, a creditor could end it without lowering the debt. The attention list names `release` once the bill is overdue. A dispute of an invoice that has not arrived is still refused.
- **Cost:** Not measured.
- **Test:** `checks/finds/user/credited_dispute_is_deducted_twice.py` is expected to fail.
