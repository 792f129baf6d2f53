# 10522: A salary reaches the log of a supplier with the employee's surname

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The amount and the text of a debit to `Anna Weber` were saved on the trustline with `Weber GmbH`.
- **Cause:** As [10521](10521.md). A truncated or reordered name also selected a trustline for a debit.
- **Fix:** A debit needs an exact name or a number. Otherwise the import reports it as unmatched, and writes nothing.
- **Cost:** A debit with only a truncated name keeps nothing out of set-offs until the owner announces it.
- **Test:** `writes_no_debit_to_the_log_of_a_similar_name`, and checks/finds/books/salary_of_namesake_shown_to_supplier.py.
