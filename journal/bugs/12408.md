# 12408: A sequence number overrules equal balances

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** Statements 26251 and 27001 showed a gap that no file could close.
- **Cause:** `find_gap_after` took each jump for missing statements.
- **Fix:** Numbers count only without balances, and only if enough weekdays lie between.
- **Cost:** A missing statement whose rows add up to zero is not noticed.
- **Test:** `finds_a_missing_statement_or_entry`, and checks/finds/books/sequence_number_overrules_equal_balances.py.
