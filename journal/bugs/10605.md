# 10605: A failed import stops the booking of final set-offs

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** One ambiguous row kept a bill payable that was set off.
- **Cause:** The run ended at the import's error.
- **Fix:** The run books first, and then reports that error. The directory's file stops imports, so for a concern it waits until its oldest set-off is 3 days old: otherwise daily set-offs would leave no time for `run --yes`.
- **Cost:** Not measured.
- **Test:** `test_books_set_offs_although_the_import_fails`, `test_writes_set_offs_although_the_import_fails`.
