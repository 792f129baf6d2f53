# 705: Damaged books give a wrong answer, or 500 for good

**Status:** fixed. **Found by:** reports, operator (models).

**Symptom:** An inverted bit changed a remainder. A zeroed sector made every read and `POST /v1/documents` fail.

**Cause:** The books were rebuilt only if SQLite reported a broken structure.

**Fix:** Each page has a checksum, also in the WAL ([books-checksums.md](../books-checksums.md)). Tables that contradict the next entry are rebuilt too. The first read after a start checks every page. A list or export that finds
later damage runs again on the new books; an import answers 500 once. An upgrade copies the feed's order, so its cursors stay valid.

**Test:** `damage_of_any_page_changes_no_answer` and `books_that_another_program_has_changed_are_rebuilt`, which failed before;
`damage_of_the_wal_during_a_run_changes_no_answer`, which failed before; `damage_of_any_frame_of_the_wal_changes_no_answer`;
`intact_wal_of_a_killed_node_is_not_damage`; the tests of `wal_checksums.rs`; `first_answer_from_damaged_books_is_right`; `feed_cursor_survives_a_restart_and_an_upgrade_from_books_without_checksums`.

**Cost:** A CRC-32 for each page that is read or written, and one read of the file after a start; not measured. Eight bytes of memory for each frame of the WAL. `unsafe` code in `sinbrook-sqlite`, and the dependency `crc32fast`.
