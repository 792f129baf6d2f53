# Assumptions about SQLite and rustls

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
