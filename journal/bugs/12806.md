# 12806: A credit note that has closed two new invoices is skipped

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, they are posted, and the balance is 1,300 instead of 1,000. Release 0.5.0 does not have it.
- **Cause:** `take_matching_amount` needs one reduction of the same amount.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/books/credit_note_for_two_new_invoices_raises_the_debt.py` is expected to fail.
