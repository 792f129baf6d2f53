# Hosting

An accountant could run 200 nodes only with its own scripts, 400 ports and a proxy. The target was 1,000 firms on two cores in 4 GB, ready
within 60 s of a reboot, with one port for peers and one HTTPS address, and with no part of the host in clearing.

## One port for peers

| Option | Result |
|---|---|
| Route by the TLS server name | Release 0.4.0 dials with an IP address as its server name, so it sends none. The name would also show the firm's key on the wire |
| The host is a relay | It would copy every byte, so a pause of it would stall all trustlines |
| **The relay's preamble, then pass the socket** | Works with 0.4.0, which was tried. It costs one more TLS handshake for each connection |

A caller of 0.4.0 takes the host for a relay and reports `single_relay`. A later one offers the protocol `sinbrook/2+host`, and counts the
connection as direct if the other end selects that. Only a made-up second relay would silence 0.4.0, which would then dial it, so the alert stays.

## One HTTPS address

A path for each firm needs one DNS name and one certificate, but all firms would share an origin: one script injection, or a token in local
storage, would cross firms. So each firm has a subdomain. The TLS server name selects it, and the host copies bytes without parsing HTTP. It
offers no HTTP/2, with which a browser sends the requests of two names on one connection. The stream reaches the firm as a passed Unix socket
with the client's address. With the firm's loopback port, another local program could have taken a stopped firm's passwords.

`rustls-acme` needs `aws-lc-rs`, which the static and Windows builds avoid, and one order for each name would take 20 weeks of Let's Encrypt's
limit for 1,000 firms. With `instant-acme`, one order has up to 100 names. It has run only against Pebble.

## Start-up and memory

`crates/host/benchmark.py`: 1,000 firms with 7,500 trustlines among them and 30,000 invoices, on two cores of a 32-core VM that other builds
kept busy. It kills the host, evicts its files from the page cache, starts it, and waits until every trustline is synced.

| Build | All running | All synced | CPU until then | PSS |
|---|---|---|---|---|
| Firms dial each other at the host's port | 62 s | 264 s | 508 s | 3.9 GB |
| They ask the host for a Unix socket, and poll a firm that has not started every 3.5 s; `malloc_trim` every 10 s | 58 s | 73 s | 120 s | 2.5 GB |
| They do not poll such a firm, which dials them when it starts | 42, 43, 36 s | 55, 53, 50 s | 95, 85, 87 s | 2.5 GB |
| The same in the static build for musl, at a later commit | 26, 37, 27 s | 32, 44, 36 s | 50, 63, 55 s | 3.2 GB |
| The static glibc, with the sandbox | 41, 37, 31, 40 s | 56, 52, 52, 52 s | 100, 92, 95, 94 s | 2.8, 2.5, 2.5, 2.4 GB |
| musl, directly before the last of those runs | 30 s | 37 s | 64 s | 3.2 GB |

- The first row is a congestion collapse. 15,000 dialers retried every second, exhausted the ephemeral ports for one destination, and starved the
  host's thread, which ran for 8 s and waited for 208 s. It then evicted handshakes that were 2 s old, and their work was lost. I had guessed that
  keeping the port closed during the start would be enough.
- In the second row the sockets account for the time and the trim for the memory; they were not run apart. A node with 15 trustlines has about
  0.9 MB of live allocations in a heap of 3 MB. The build for musl has no `malloc_trim`.
- glibc takes half as much CPU time again as musl at a start, with or without the sandbox. The cause is not known; the trims during the start are the first guess.
- Page tables add 0.11 to 0.13 GB. The kernel's stacks and socket buffers were not measured, and no run had an enforced limit of 4 GB.
- A start and its first dials take about 25 ms of CPU time, of which the router takes 3 ms, so building it lazily was not worth it.
- After the start the planners keep both cores busy for two more minutes. Idle, the host and its firms take 5% of one core.
- Two hosts of 500 firms, with all 7,500 trustlines between them, were synced 39 s after both started, and 28 s after one did.

## Isolation

Control groups or a user for each firm need privileges. Resource limits need none: `RLIMIT_DATA`, and `RLIMIT_FSIZE`, whose failed write a node
already treats as a full disk. It bounds each file and not their sum, so the host also measures each directory every 5 s, and stops the firm
with SIGTERM, which drains its lifts. Unlinked temporary files are not counted. Firms run ten nice levels below the host and without the priority boost, with
which a flood of one firm's API would have 28 times the weight of another's engine. The host never waits for a firm's channel.

`crates/host/flood_benchmark.py` floods other firms from 256 clients, while one firm's client opens connections. The host has two cores. Latency in ms:

| Flood | p98 without limits, three runs | With them (the first is a debug build) |
|---|---|---|
| None | 31, 11, 15 | 13, 16, 12 |
| Handshakes for one firm, from one address | 811, 699, 767 | 14, 14, 15 |
| The same from 256 addresses | 667, 606, 788 | 16, 16, 20 |
| Wrong passwords at 39 firms | 52, 39, 37 | 15, 14, 17 |

The HTTPS thread serves tasks in order, so a handshake waited for those of all 256 clients. More threads would only divide that wait, and give a flood
all cores at the host's priority. So each address and each firm has a rate. A waiting client costs nothing, whereas a refused one returns at once.
The peer port has no such rate: the firm is known only after the handshake, and two hosts open thousands of connections to each other at a start.

A stranger's password hash takes a permit of the host. A lock file would be simpler, but a paused firm would keep it.

Landlock needs no privileges either. A firm may create no symbolic link, because the target of a linked ledger is allowed at its next start. Rules for
single files of `/etc` were dropped: they name an inode, so a replaced `resolv.conf` would end name resolution.

The kernel kills the firms with their host. Letting them run on would keep trustlines up, but a new host would have to adopt processes that it
cannot wait for. The directory's lock excludes a double in either case.

## Moves and upgrades

An ordinary backup may be old, so its restore waits a day before a final export. An export is written under the directory's lock, and says so in
one row. Its restore skips restored mode, and writes the new key before the ledger, so no kill leaves a node that runs with the old key. Partners
must approve the new key, because the old host could sign a replacement too.

A copy that met its original exited, was restarted, and took over when the original was away. An exit status that stops the restarts would need a rule in
each service manager, and would end at a reboot. So the copy writes `duplicate.txt`. That names the signing key, so the victim of a thief starts again with a new key.

A firm runs a copy of the program. With the installed file, the first crash after a package upgrade would convert its ledger without a backup.
