# Windows, macOS and packages

## Problem
A small firm has Windows and no compiler. The calls of Linux were spread over 22 files, and three of them compile on Windows and then fail:
a sync through a read-only handle, a sync of a directory, and a short read that is taken for an empty socket.

## Chosen
One crate, `platform`, has a function for each need, with the systems side by side. A trait would have one implementation in each build.

| Need | Chosen on Windows | Instead of |
|---|---|---|
| A clock that includes sleep, for the ages of lifts | `QueryPerformanceCounter`, for which Microsoft documents that | `QueryInterruptTimePrecise`, which Wine 8.0 lacks. `GetTickCount64` has steps of 15 ms. `Instant` promises nothing |
| A private key | A protected access list on the data directory, set before any file | One on each file, which misses the files that SQLite creates |
| The service's access | Every such list names its account, whose id is a hash of its name | A grant by the installer, which a later `restore` would replace |
| The data directory | Beside the program | `ProgramData`, where any user can create it first and stay its owner |
| The lock | A file `lock` | The directory, which cannot be locked. A lock on the ledger blocks its readers |
| An installer | NSIS and `sc.exe`, so the product has no code that installs | An MSI, which needs custom actions for `init` and the link |
| A new firm | The installer runs `init`, and the page renames it | A service that creates a missing directory. It would turn a lost disk into a new firm without a word |

The bundled SQLite syncs with `fsync` on macOS, which stops at the disk's cache, so the ledger sets `fullfsync`. Rust's own syncs do that already.

## Builds
No ready standard library of these targets was at hand, so the script builds it from source. From a cold start, `packaging/check` takes
11 minutes of CPU time, and took 5.6 minutes on eight busy cores. So it builds without optimization, and leaves out the static programs,
which take 7 to 8 minutes each.

Two nodes took 100,000 invoices in batches, three times alternately on a busy machine. The builds are of different commits.

| | musl, with Zig's allocator | glibc |
|---|---|---|
| CPU time of both (s) | 8.5, 8.7, 10.9 | 9.5, 7.5, 9.9 |
| Private memory when idle (MB) | 3.5 | 3.2 |
| Private memory afterwards (MB) | 32, 38, 36 | 9, 11, 10 |

We guess that the static program returns less freed memory. That matters to a host of many firms, and no other allocator was tried.

## What failed
- `cargo test` with a standard library from source and `panic = "abort"` links `core` twice. `-Zpanic-abort-tests` ends that.
- Wine reports a killed service as running, and does not restart it. The test starts it.
