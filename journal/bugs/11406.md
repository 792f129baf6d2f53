# 11406: An export that is cut at a row's end counts as complete

- **Status:** fixed for the cuts that a comparison shows.
- **Found by:** a tester, which is a model.
- **Symptom:** Omitted invoices were closed, and omitted credits made paid debt clearable.
- **Cause:** Only the last line break was checked.
- **Fix:** An export that ends within the previous one waits for the next. [What that misses](../connector-matching.md#cut-exports).
- **Cost:** If the last rows of an export are paid, its import waits for the next one.
- **Test:** `test_imports_a_shortened_export_only_after_a_second_one`.
