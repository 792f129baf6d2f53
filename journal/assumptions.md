# Assumptions about libraries, formats and clocks

## Problem

The store replaces one of SQLite's syncs with its own, and the peer links replace rustls's certificate checks and drive it
by hand. No test on a working machine shows a mistake in either. So each assumption was read against the source that
`Cargo.lock` selects: SQLite 3.55.0 in `libsqlite3-sys` 0.41, `rusqlite` 0.44 and `rustls` 0.23.49. Read them again when
one of these changes. [Import](import.md) has the same for UBL and CII.

## SQLite

| The code assumes | The source says | Result |
|---|---|---|
| `synchronous = NORMAL` plus one `fdatasync` of the WAL is as durable as `FULL` | `FULL` only sets the low bits of `walSyncFlags`. In `walFrames` they add a sync after the commit frame, and padding that `SQLITE_POWERSAFE_OVERWRITE` turns off | Holds |
| `NORMAL` reuses the WAL safely | `walCheckpoint` syncs the WAL first, and the database once all frames are copied. Only then can the WAL restart, and `walFrames` syncs the new header | Holds |
| SQLite's own sync is the slower `fsync` | The build does not define `HAVE_FDATASYNC`. Only the variable `LIBSQLITE3_FLAGS` changes that, which a package cannot set for `cargo install` | Holds |
| The second descriptor of the WAL always names the current file | `sqlite3WalClose` deletes the WAL only with an exclusive lock on the database, which the writer's shared lock prevents. `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE` keeps the writer itself from doing so | Holds |
| Closing that descriptor releases no lock | SQLite locks the database and its `-shm` file, never the WAL. `create_private_file` therefore never opens an existing database | Holds |
| A commit that is visible is durable | Under `NORMAL` it is visible first. After a kill, `walIndexRecover` also accepts frames that were never synced | False, and handled: a `Reader` syncs before it shows a new record, and the store syncs at start |
| Zeros after the last frame are harmless | Recovery stops at the first invalid frame | Holds |
| Copying `ledger.sqlite*` replaces every file | By default a clean close deletes the WAL, so an old copy would meet the WAL of a later crash | Holds, because the store keeps the WAL |
| A reader outlasts a recovery by another connection | `rusqlite` sets a busy timeout of 5 s on every connection | Holds |
| A failed commit has changed nothing | With a sync of our own, SQLite has committed by the time that sync fails | **Was wrong.** Closing the store then applied the lift log again, over newer records. It now writes nothing after a failure |
| A new database is private | SQLite creates it with mode 0644, and gives the WAL the mode of the database | **Was wrong** for the books. Both databases are now created with mode 0600 first |

Two assumptions concern the system below SQLite, and cannot be checked in its source:

- A power loss during a write leaves the other bytes of that sector intact. SQLite's default assumes the same, and so do
  the lift log and the clearing switch in `config.toml`.
- After a failed sync, Linux may keep the unwritten pages in its cache as if they were written. A node that is restarted
  without a reboot then builds on them, and a power loss before the next checkpoint would leave it with an old disk. The
  peers restore its logs, but not its queued documents.

## rustls

| The code assumes | The source says | Result |
|---|---|---|
| A client must present a key | `client_auth_mandatory` defaults to `offer_client_auth`, which is true | Holds |
| Accepting any key in the verifier still proves that the peer holds it | `verify_tls13_signature` is called with that key, and ours checks the scheme and uses `verify_strict`. The caller then compares the key | Holds |
| A handshake signature can never pass for that of a log head | `VerifyMessage` starts with 64 spaces, and a head with `sinbrook head 1` | Holds |
| Nothing precedes the authentication, and no secret is logged | The builders turn off early data, half-RTT data and the key log. The code turns off tickets and resumption | Holds |
| ALPN keeps out other versions of the protocol | A server refuses other names, but accepts a client that offers none | **Was wrong.** Both ends now require the negotiated name |
| A stranger's handshake takes little memory | A handshake message has at most 64 KiB | Holds |
| A connection can last for years on AES-128-GCM | The suite's limit is 2²⁴ records, and `send_plaintext` updates the key by itself, also within one write | Holds |
| `read_tls` takes any amount of input | It fails while the plaintext buffer is full, and returns 0 after a close notification | Holds: the plaintext is drained after each call, also what the handshake read ahead, and 0 ends the connection |
| Only a peer that does not read reaches the limit of unsent output | `set_buffer_limit` counts everything since the last `write_tls`, and the engine writes once per turn | **Was wrong.** By calculation, one window of the largest entries is 20 MB and the limit was 16 MiB, so every new connection would have ended alike. It is now 32 MiB |

## E-invoice codes

The lists were first written without their source. They were then compared with rule BR-CL-01 and the code lists of the
repository `OpenPEPPOL/peppol-bis-invoice-3` at 261c458. For type codes that Peppol lacks, the names and definitions are
from other projects' copies of the EN 16931 list.

| The code assumed | The list says | Result |
|---|---|---|
| Type 71 is an invoice | It asks for the payment of invoices that are past due | **Was wrong:** a reminder would have doubled the debt. It now stops the row |
| Types 553, 456 and 457 are invoices, and 458 is a credit note | 553 reports discrepancies, 456 advises of a debit, and the others are a bank's reversals | **Was wrong.** They stop the row |
| Type 308 is a plain credit note | It goes to the party that pays for several buyers, and is the counterpart of 390 | **Was wrong.** It stops the row, as 390 does |
| 471 to 473 and 500 to 503 | Corrections, prepayments and their factored forms, as classified | Holds |
| Payment means 7 and 12 wait for the customer | They are an ACH debit and the reversal of one | **Was wrong:** a debit could have collected an invoice after its set-off |
| No other code waits for the customer | Eleven more are ACH credits, drafts, cheques or urgent payments | Too strict, and added |

Types 202 to 204, 211 and 295 are allowed by the standard but still stop the row, which is the safe error. Means
31 is named "debit transfer", but the list has 49 and 59 for direct debits, so it is accepted unless the file has a mandate.

## Bank and accounting files

| The code assumes | The source says | Result |
|---|---|---|
| In camt.053, `CdtDbtInd` gives the sign also of a reversal | The usage rule of `RvslInd`: a credit with it reverses a debit, and the other way round | Holds |
| A returned payment keeps the debtor and the creditor of the original | No guideline that states it could be opened | Not checked. A reversal is never booked as a payment either way |
| `InstdAmt` is what the payer sent | ISO 20022 message definition: the amount to be moved "before deduction of charges" | Holds |
| `Chrgs` was deducted from the entry | The definition says "pre-advised or included in the entry amount", and `ChrgInclInd` is optional | **Not always.** A pre-advised charge is ignored. Otherwise the amount must fit exactly with or without the charge, and a partial payment with one is listed |
| A batch's charges stand on its entry | The usage rule of `Chrgs`: on entry level for batch bookings, and on transaction level for single ones | Holds. Both levels are read |
| `Br` is `DEBT` only if the payer bears the charge | Vendors' copies of `ChargeBearerType1Code` | Holds |
| `AcctSvcrRef` is the same in camt.052, 053 and 054 | The guideline quoted in issue 307 of alyf-de/banking: only a recommendation, and the element may be absent | **Not guaranteed.** Different references separate two rows only within one message type |
| `AddtlNtryInf` describes each transaction | Pull request 1006 of OCA/bank-statement-import: it describes the entry, and some banks put the only text there | It is used only for an entry that is not split |
| `UPDD`, `RCDD`, `PRDD`, `UPCQ`, `RRTN` and `RPCR` are the codes of returns | Another project's copy of the bank transaction code list has all six, and also `ARET`, `AREV`, `CQRV`, `XPCQ`, `UPCT` and `UDFT` | **Was incomplete.** A debit with only such a mark did not stop the credit that it returned. All twelve count now |
| Every spelling of `xs:decimal`, `xs:date` and `xs:dateTime` is read | Not read, but tried: `500.00000`, `+300.`, `.5`, and dates with `Z` or an offset | Holds |
| Entries of camt.052 and camt.054 have the form of camt.053 | The definition report has the same `Chrgs` elements for each of the three messages, and issue 46 of genkgo/camt shows the path of camt.054 | Holds for those. Whole schemas were not compared |
| Sage 50 imports `SA`, `PA`, `SP` and `PR`, and no allocated receipt | Sage's articles 200427112211627 and 200427112357427: `SP` and `PR` are refunds, and `SR` and `PP` must be imported as `SA` and `PA` | Holds |
| Xero reads the columns `Date`, `Amount`, `Payee`, `Description` and `Reference`, and dates such as `2027/01/08` | Xero's own page could not be opened. Other firms' guides agree on the columns, and contradict each other on dates | Dates not checked |

The QuickBooks and Odoo layouts were not checked a second time. `docs/reports.md` names their sources.

## Relays and clocks

| The code assumes | The source says | Result |
|---|---|---|
| Dropping the outer TLS state loses no byte of a relayed connection | The inner client speaks first, and only after the relay's last message. The server sends no tickets | Holds, by reading the code |
| `TCP_USER_TIMEOUT` also bounds the keepalives, so `TCP_KEEPCNT` needs no value | `tcp(7)`: it overrides keepalive in deciding when to close | Holds |
| Keepalives notice a relay that hangs | The relay's kernel answers them | **Was wrong,** and a test with real processes showed it. See [relay](relay.md) |
| The protocol clock includes a suspension | `clock_gettime(2)`: `CLOCK_BOOTTIME` does | Holds |
| A timer fires when that clock reaches it | `epoll_wait(2)` counts its timeout on `CLOCK_MONOTONIC`, which leaves a suspension out | False, and harmless: the timer is late by at most its remaining wait, any input runs it, and a late deadline costs only time |

## Sockets and file descriptors

| The code assumes | The source says | Result |
|---|---|---|
| `TCP_USER_TIMEOUT` ends only a connection whose peer is gone | `tcp(7)`: it also bounds how long buffered data may wait for a zero window | **Was wrong.** 60 s could end a slow link behind a proxy with a large buffer. It is now 300 s, and [heartbeats](liveness.md) do the detection |
| A new socket gets the lowest free descriptor | `socket(2)` says so. `accept(2)` does not, so a test fills the range with inbound connections | Holds |
| `RLIMIT_NOFILE` bounds the numbers of descriptors, not their count | `getrlimit(2)`: it is one greater than the highest number | Holds |
| A failed `accept` concerns the listener | `accept(2)`: Linux also returns a new socket's pending network error, and the caller should retry | Harmless: the listener retries after 200 ms |
| An HTTP request has a timeout | `ureq` 3.6 has none by default, and only the connection's was set. The kernel completes a connection that the node never accepts | **Was wrong.** `timeout_per_read` restarts with each read, so it does not end a long download |

## Linux scheduling

| The code assumes | The source says | Result |
|---|---|---|
| Fields 2 and 3 of a thread's `schedstat` are its nanoseconds in the run queue and its time slices | The kernel's `sched-stats` page says so | Holds. Without the file, only transit delays count |
| `cpu/present` gives the number of cores | The kernel's `cputopology` page: only those in `online` are scheduled | **Not with offline cores.** The run queue then looks shorter, but the thread's own wait is still measured |
| A node works without the right to raise priorities | Tried: two nodes of the user `nobody` connected, saved invoices, booked a statement and wrote a backup, at nice 0 and without a warning | Holds |
| A boost ends with its document | Not read: Linux gives a new thread the nice value of its creator | Only the blocking threads reset it. A hub's workers keep it if they start during a boost, which is harmless because the engine waits for them |

## Keepalives, groups and child processes

Read against the Linux manual pages 6.03.

| The code assumes | The source says | Result |
|---|---|---|
| `TCP_USER_TIMEOUT` ends an API connection whose client is gone | `tcp(7)`: it covers only unacknowledged or buffered data, and probes need `SO_KEEPALIVE` | **Was wrong.** Each idle client that lost power kept one of 4,096 connections until a restart. They now have keepalives |
| A short read has emptied an edge-triggered socket | `epoll(7)` says so for streams | Holds |
| Any user may select Reno | `tcp(7)`: it is in the default `tcp_allowed_congestion_control` | Holds |
| Any backlog is accepted | `listen(2)`: it is capped at `somaxconn`, by default 4,096 | Holds |
| A trial bind finds a port that is in use, despite `SO_REUSEADDR` | `socket(7)`: it fails beside a listener | Holds |
| `setpriority` changes one thread | `getpriority(2)`: on Linux it does | Holds |
| A boost lets invoices pass all other work on the computer | `sched(7)`: a nice value counts only within one cgroup or autogroup | **Only within the group.** The harness's nodes share its session. The manual now says so |
| The fourth field of `/proc/loadavg` is the present run queue | `proc(5)`: the runnable threads of the whole system | Holds. That includes cores which the node may not use |
| A node never outlives its harness | `prctl(2)`: no signal comes if the parent died before `PR_SET_PDEATHSIG`. `exit(3)`: a stopped orphan gets SIGHUP | **Not while it starts.** `testnet down` finds such a node |
| `ru_maxrss` is in kilobytes | `getrusage(2)` | Holds |
