# 736: Lists failed until the next start after a file of the books was deleted

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** After `rm ledger.sqlite-books-wal` during a run, every list and payment got 500.
- **Cause:** The writer kept its deleted file, which no reader could open.
- **Fix:** Each catch-up checks that the database and its WAL exist, and otherwise rebuilds the books.
- **Test:** `books_that_lose_a_file_while_they_are_open_are_rebuilt`, which fails without the fix.
- **Cost:** Two `stat` calls for each read of the books.
