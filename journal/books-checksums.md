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

## The WAL
SQLite checks the WAL's own checksums only when it recovers it, so damage during a run gave a wrong answer, and a checkpoint then gave it a valid CRC.

| Option | Result |
|---|---|
| Fill the reserved bytes in the WAL too | Rejected. SQLite's checksum of the frame covers them, and is computed first. Another SQLite would drop such a WAL |
| Check SQLite's checksum of the frame on each read | Rejected. It is wrong until the commit for a frame that a large transaction has overwritten |
| A checkpoint after each commit | Rejected. It syncs, a reader blocks it, and it reads the WAL unchecked |
| Keep a CRC-32 of each frame's page in memory | **Chosen.** One process uses the books. Frames of an earlier run get theirs during the recovery, which checks them |

SQLite ignores the error of an automatic checkpoint. So after any damage every access to that WAL fails, and the next commit rebuilds the books.

## Limits
A page of the main file that keeps an earlier valid content is not found, unless the tables then contradict each other. The WAL's index, in the
`-shm` file, is mapped memory and has no checksum of ours. The cost in time was not measured.

## A reader across a restart
SQLite skips the recovery of a WAL while another process has the database open, so a restarted node had no checksums of its pages,
and rebuilt intact books. Trusting those pages would hide damage. Deleting the `-shm` file forces the recovery, but lets the other process
checkpoint from an outdated index. The node now verifies SQLite's cumulative checksums itself when it opens the WAL.
