# 730: Concurrent readers of damaged books delete the rebuilt books

**Status:** fixed. **Found by:** a tester of the reports (a model).

**Symptom:** With 10 concurrent readers, 12 damages caused 22 rebuilds, and the feed answered 500 four times.

**Cause:** Each reader that found the damage deleted the files that had the name by then. The feed opened the WAL by name to sync it.

**Fix:** A snapshot has the generation of its file, and only a reader of the current generation deletes it. A WAL that was deleted needs no sync,
because the rebuilt feed checks each cursor.

**Test:** `second_reader_of_damaged_books_keeps_the_rebuilt_books`, and the reproduction `books_load`. Only the reproduction ran before the fix.

**Cost:** None.
