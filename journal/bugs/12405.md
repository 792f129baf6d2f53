# 12405: A debit with the supplier's name, its street and its bill numbers holds nothing

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** 1,000.00 were set off, and common spellings of credits were questions.
- **Cause:** The fix of [10521](10521.md) needed a delimiter at both ends of a name.
- **Fix:** A street ends a name, and in a text a name of several words may follow anything. Such a name with one of its open invoices is certain, and a similar name with the exact sum of its bills counts for a debit.
- **Cost:** In a file without a column of names, `Old Stone Mill` matches the peer `Stone Mill`.
- **Test:** `books_a_credit_only_for_an_exact_name`, and checks/finds/books/debit_with_address_leaves_paid_bills_open.py.
