# 710: Over HTTP/1.0, a statement that is cut off looks complete

**Status:** fixed. **Found by:** the independent test of the core (a model).

**Symptom:** SIGTERM during a download gave status 200, 2.6 of 15.4 MB, and no error.

**Cause:** Only chunked encoding marked the end of an export, and HTTP/1.0 has none.

**Fix:** An export is first written to an unnamed file in the data directory, and then sent with `Content-Length`. So a slow client also holds no
snapshot, which was suspected of making the books' WAL grow.

**Test:** `failed_write_of_an_export_and_failed_sync_of_the_feed_are_errors`, `unread_download_has_its_length_and_holds_no_snapshot`, and the reproduction `truncated_download_looks_complete`.

**Cost:** A download needs its size on the disk, and its first byte comes only when it is complete.
