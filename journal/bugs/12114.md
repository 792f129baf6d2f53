# 12114: A run's reference in lower case counts twice

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The next bill was not paid, and the payment could be cancelled.
- **Cause:** `find_run_reference` was case-sensitive, and the import was not.
- **Fix:** All callers use `list_run_references`, which ignores letter case and line breaks.
- **Cost:** Not measured.
- **Test:** `prefers_the_reference_of_a_run_to_names_and_numbers`, and checks/finds/payrun/run_misses_reference_in_lower_case.py.
