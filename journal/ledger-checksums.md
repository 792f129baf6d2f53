# Detecting damage of the ledger

## Problem
Only blocks and three tables had checksums, so an inverted bit in a setting, an open item or an index gave a wrong answer ([7552](bugs/7552.md)).

## Options
| Option | Result |
|---|---|
| A checksum in each row of each table | Rejected. It misses hidden rows and damaged indexes |
| `integrity_check` or a replay at each start | Rejected. The first finds no changed value, the second no changed setting, and both grow with history |
| The VFS of [the books](books-checksums.md), with pages of 1,024 bytes | **Chosen** |

The ledger differs from the books in four ways.

| Difference | Chosen | Instead of |
|---|---|---|
| It cannot be rebuilt | `VACUUM` in place, into the WAL. The next connection's checkpoint writes the checksums, so a crash at any point leaves a whole ledger | A converted copy and a rename, which would give an open reader the new file's WAL |
| The disk may lack room for that | The node runs with format 8, and tries again at each start | Refusing to start |
| Other processes read it | They check the main file. Only the writer's process has the checksums of the WAL | Checksums inside the WAL's pages, for which any other SQLite would drop the WAL |
| An operator queries it with `sqlite3`, which moves the WAL into the file and deletes it | The VFS shows SQLite zeros for each checksum. If the WAL is missing or empty, the pages with zeros get theirs | Reporting damage after a mere query. Always accepting zeros, which would hide a zeroed sector |

The checksums of rows and blocks stay. They cover a ledger that is not converted yet, and the WAL for other processes, and format 8 needs their code anyway.

## Hazards
- A checkpoint skips page 1 while a reader holds an older state. So the header on the disk cannot tell a checkpoint whether to write checksums. Each connection decides when it opens.
- A connection that closes runs a checkpoint. One that only probes a ledger without checksums would overwrite the last bytes of its pages, so none does that.
- One inverted bit in the header could switch the checks off. So both the format version and the reserved size must deny them.
- The first version took only a missing WAL for another SQLite's checkpoint. A second, read-only query leaves an empty one, and the node refused an intact ledger.

## Cost
`commit_benchmark`, an optimized debug build on four cores of a loaded machine, run alternately. The differences are within the noise, except for the creation.

| | Before | With checksums |
|---|---|---|
| CPU for a commit of one entry, 15 trustlines (us) | 234, 199, 163 | 182, 190, 187 |
| CPU for each entry in commits of 100, 300 trustlines (us) | 76, 75, 73 | 79, 52, 75 |
| Creating and opening a ledger (ms) | 57, 44, 51, 65, 25, 62 | 52, 63, 62, 87, 75, 80 |
| Opening and closing a ledger of 40 MB (ms) | 79, 84, 70 | 64, 68, 66 |

Converting that ledger of 500,000 invoices takes 0.7 to 0.9 s. Both starts above had a large WAL; the conversion now truncates its own, and the start takes 28 to 32 ms.
With files limited to 30 MB, the ledger opened with format 8, and the next start converted it. A page has 0.4% less room. A start reads no more of the main file than before.

## Limits
A page that keeps an earlier valid content is not found. A backup by another process can copy a frame of the WAL that is damaged and not yet checked.
While the WAL is missing or empty, a page whose last four bytes are zeroed is accepted. A checkpoint by another program beside a running node counts as damage.
