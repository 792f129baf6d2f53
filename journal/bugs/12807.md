# 12807: A fully prepaid final e-invoice becomes debt

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, it is posted at 1,000 and excluded, although nothing is owed. Release 0.5.0 has it only with `bank`.
- **Cause:** `has_booked_money` takes each paid row after the opening for new money.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/books/prepaid_final_invoice_becomes_debt.py` is expected to fail.
