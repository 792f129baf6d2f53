# 10608: An old export is imported if a move leaves the time of `booked`

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** On some network drives, the export from before the booking counted as having it.
- **Cause:** Only the directory's modification time dated the move.
- **Fix:** If that time is the same as when the file was written, the node records the day on which it saw the move.
- **Cost:** Not measured.
- **Test:** `review/directory_unchanged_mtime`, `test_dates_each_move_itself_`.
