# 6203: A power loss during an upgrade expires the feed's cursors

- **Status:** fixed.
- **Found by:** the fault tests on real processes, once.
- **Cause:** Found by reading, and that run was not repeated. The upgrade read the feed's order into memory, deleted the old books, and then wrote the new ones
  without a sync.
- **Fix:** It writes and syncs the new books beside the old ones, and renames them.
- **Test:** `feed_cursor_survives_a_restart_and_an_upgrade_from_books_without_checksums` interrupts an upgrade. It was written with the fix.
- **Cost:** The feed's table exists twice during an upgrade.
