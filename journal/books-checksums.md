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

The VFS is the first `unsafe` code outside tests: three callbacks around those of the default VFS. The checksum includes the page's offset.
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

## Why the VFS stays
A review proposed to delete it, as unsafe and Unix only, and to compare the books with the ledger each night. That gives wrong
exports until the night, and a firm books an export at once. So we looked for a safe replacement that finds damage before an answer.

The figures are CPU times of a release build with 200,000 invoices, in three runs on a busy machine. A page of invoices takes
1.8 to 2.0 ms with the VFS, and an export without rows 1.4 ms. The files have 31 to 54 MB.

| Option | Cost | What it misses |
|---|---|---|
| Replay the ledger for each export and statement | 1,270 to 1,350 ms each, growing with history | Wrong lists, and a wrong feed, from which programs book |
| A CRC of the whole files after each query, and around each checkpoint | 15 to 39 ms each, growing with history. It must track the WAL's frames too | Damage while the node is down after a crash, unless it then rebuilds |
| Books in memory | Memory grows with history, and each start replays the ledger | The feed's order, unless a second file keeps it |
| Checksums inside the WAL's pages, zeroed on each read. It would delete the table in memory | Not built | An old frame in place of a lost write, and the WAL of an earlier release |
| SQLCipher | OpenSSL on every target, and under the ledger too | Nothing |

Only a check at each read of a page costs as much as the query. The Unix part was three details: the base's name, the type of a
path, and the WAL's inode. With those replaced, the test under Wine overwrites both files of a running node and gets the same statement.
Windows deletes no open database, so a query closes its connection before it discards the books.
