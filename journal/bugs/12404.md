# 12404: A second debit of another amount is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** The paid 600.00 were set off.
- **Cause:** Since [12116](12116.md) such debits share a prefix without their amount, and were compared by it.
- **Fix:** `plan_debit` compares each debit by its own amount.
- **Cost:** Not measured.
- **Test:** `reports_each_debit_to_a_supplier_once`, and checks/finds/books/second_debit_of_another_amount_is_dropped.py.
