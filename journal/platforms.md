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

The static program was first built for musl, with Zig's allocator. Two nodes took 100,000 invoices in batches of 1,000, three times
alternately, with one commit, on five cores of a busy machine:

| | musl | **Static glibc** | Dynamic glibc |
|---|---|---|---|
| CPU time of both (s) | 11.8, 9.9, 6.7 | 7.2, 9.5, 5.8 | 7.1, 7.2, 9.3 |
| Private memory when idle (MB) | 3.5 | 3.0 | 3.2 |
| The issuer's afterwards (MB) | 27, 38, 26 | 11, 9, 10 | 11, 11, 9 |
| Its peer's afterwards (MB) | 21, 15, 23 | 8, 8, 7 | 9, 9, 9 |

A static glibc gives users the allocator that all tests and benchmarks use, with `malloc_trim`. So mimalloc and jemalloc were not tried. It has two
costs: the program fixes its resolver to `/etc/hosts` and DNS, since it cannot load the system's NSS modules safely, and it contains LGPL code.

## The units
They ran in a QEMU guest with Debian 12, systemd 252 and Linux 6.1: install, start, port 443, a kill, a reinstallation, a reboot and a purge. That is no part
of CI, which runs `systemd-analyze verify` and the units' commands.

## What failed
- `cargo test` with a standard library from source and `panic = "abort"` links `core` twice. `-Zpanic-abort-tests` ends that.
- Wine reports a killed service as running, and does not restart it. The test starts it.
- With a static glibc, `getrandom` finds no symbol by `dlsym` and polls `/dev/random`. The sandbox denied that, so no hosted firm started,
  while all tests passed with the dynamic build. The Debian package's test now starts a host, which shows this only for a static package.
