# Detecting damage of the books

## Problem
SQLite has no checksums. One inverted bit gave a wrong remainder with status 200, and a zeroed sector gave 500 until someone deleted the file.

## Options
| Option | Result |
|---|---|
| Rebuild on more kinds of error | Not enough, because a wrong value raises none. Kept for tables that contradict each other |
| Rebuild, or replay and compare, at each start | Rejected. A start takes as long as a rebuild, and damage during a run is not found |
| A digest of the file at shutdown | Rejected. A crash leaves none, so it would cost a rebuild and the feed's cursors |
| A checksum in each row | Rejected. It misses lost rows and damaged indexes, and each query would have to check it |
| SQLite's `cksumvfs`, or SQLCipher | The first is not in the bundled build. The second needs OpenSSL |
| A VFS that keeps a CRC-32 in the reserved bytes of each page | **Chosen.** It covers every table and index on every read |

The VFS is the first `unsafe` code outside tests: three callbacks around those of the `unix` VFS. The checksum includes the page's offset.
SQLite reads parts of overflow pages directly, so the VFS reads and checks the whole page for those.

## Limits
SQLite checks the WAL's own checksums only when it recovers it, so damage of the WAL during a run is not found. Neither is a page that
keeps an earlier valid content, unless the tables then contradict each other. The cost in time was not measured.
