# 10513: A skipped credit is not listed if the bank dropped the hyphens of its number

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** `INV20270417` did not name the later `INV-2027-0417`, which was set off.
- **Cause:** `list_questions` had its own, shorter list of spellings.
- **Fix:** It uses `list_aliases`, as an import does.
- **Cost:** Not measured.
- **Test:** `lists_and_records_each_cent_of_a_row_once`, and checks/finds/books/skipped_credit_misses_unpunctuated_number.py.
