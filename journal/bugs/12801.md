# 12801: A payment without a number posts an invoice that was paid before the first bank day

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance is 500 instead of 0. With unequal amounts, each list refuses that invoice. Release 0.5.0 does not have it.
- **Cause:** `has_booked_money` counts each payment without a number, although it has paid another invoice.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/books/unnamed_payment_posts_paid_history.py` is expected to fail.
