# 274: A file with a receipt holds restored debt that it does not mention

- **Status:** fixed. It was a regression since 0.3.0.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** After a returned payment, any day book with a receipt held all restored debt, because "the file has 0.00 open".
- **Cause:** `resolve_differences` in `books/src/import/compare/differences.rs` built the row of an unlisted invoice from its own
  remainder, and then added the restored parts to only the node's side.
- **Fix:** The row has them too.
- **Test:** `holds_no_restored_debt_that_a_file_does_not_mention`.
- **Cost:** None.
