# Runtime: the cost of a wakeup

## Problem
Test networks put 125 to 200 node processes on each core. The first runs showed that a node then handles about one
frame for each wakeup (1.0 to 1.3 socket events a turn, 1.03 to 1.15 messages a frame), and that a frame costs about
100 µs of CPU in all. The profile was flat: 35% in the engine's system calls, 34% in its own code, 10% in libc, 10% in
commits, and nothing above 4% but the scheduler. Trivial functions such as reading the clock took 1% each, which points
to cold caches, TLBs and branch predictors. The machine has no hardware counters to confirm that. So the count of
wakeups matters more than the instructions in one.

The floor is one `epoll_wait`, one `read` and one `writev` for each frame, and one context switch. The engine is at that
floor, with 1.1 to 1.2 switches a frame including commits. Any further gain must come from fewer frames.

## Method
`sinbrook testnet run` with 280 firms of the `hubs` shape on two cores, the backlog and 40 live invoices a second for
10 s, with data on tmpfs unless stated. Variants ran at the same time on separate pairs of cores of a 32-core virtual
machine. **Others kept that machine at a load of 150 to 4,000 throughout**, and the same variant differs by up to 25%
between runs. Each figure is one run, and only figures within one table compare. The commit "Add switches that compare
engine designs" has the variants.

## The threads
The first plan was one tokio thread with a task for each link. It was never built: a task for each link adds a channel
hop to each frame, gives no point at which all ready sockets have been read, and lets the parsing of a 1,000-invoice batch
or 10,000 handshakes delay frames. So the engine is a plain `mio` loop on its own thread that owns the established
connections, and tokio keeps HTTP and handshakes. An invoice pays two thread switches for that. The first version paid
four, because it looked up the trustline in a separate call.

## Commits on the engine thread (chosen for nodes with up to 100 links)
The expectation was that a storage thread wins on a slow disk, because probes do not wait. It lost there too: the engine
and the storage thread each wait in the run queue, and a blocked engine finds more input when it returns.

| Sync | Commit on | Seconds to 90% | Invoice p50 (ms) | p99 (ms) | CPU per frame (µs) | Switches per frame |
|---|---|---|---|---|---|---|
| none | storage thread | 7.4 | 80 | 463 | 121 | |
| none | engine | 5.4 | 22 | 238 | 101 | |
| 10 ms | storage thread | 9.0; 7.6 | 108; 122 | 537; 567 | 120; 133 | 1.60; 1.63 |
| 10 ms | engine | 6.3; 5.8 | 58; 46 | 607; 288 | 109; 95 | 1.29; 1.18 |

Two backlog runs on the shared disk, while others saturated it and a commit took 300 to 500 ms, reached 77 and 83% inline
against 38 and 41% with the thread: a blocked engine starts fewer lifts that then miss their deadline. One later run on
that disk went the other way, 17.9 s against 10.6 s to 90%.

A hub keeps the thread, because its engine is the bottleneck and its commits take another 20 to 35% of that time. The
threshold of 100 links is a guess. The thread starts on demand, so 10,000 nodes have 20,000 threads, which fits the usual
`pid_max` of 32,768. For the same reason `PUT /v1/clearing` writes its file on the HTTP thread.

## Equal addresses (chosen for test networks only)
With address space randomization off, all nodes run the same code at the same addresses, so they can share the branch
predictor's state. CPU per frame in five paired runs: 92 to 66, 105 to 86, 91 to 80, 107 to 81 and 111 to 103 µs. The
launcher does this for its nodes. A firm's node keeps the protection, and has no other node to share a core with.

## CPU weight of hubs (chosen for test networks only)
The kernel gives a hub the same share of a saturated core as a leaf with a sixtieth of its frames. With a nice value that
makes the weight proportional to the number of trustlines:

| Shape | Invoice p99 (ms), equal weights | Weighted | Seconds to 90%, equal | Weighted |
|---|---|---|---|---|
| `hub-contention`, 289 links | 411; 530 | 240; 211 | 3.4; 4.2 | 3.4; 3.2 |
| `probe-storm` | 506; 303 | 277; 454 | 7.4; 7.9 | 7.6; 9.9 |

This too belongs to the launcher, because a real hub has its own machine.

## TCP and timers
Reno replaces BBR, and timers have 2 ms of slack. Both remove high-resolution timers, which the profile of two-core
virtual machines showed to be costly. **On the 32-core machine neither has a measurable effect**: 91 and 101 µs a frame
with BBR against 108 and 97 with Reno; 83 with BBR and exact timers against 92 with neither. They stay on the strength of
that profile alone.

Pure ACKs are 42% of all segments, because the kernel acknowledges at once on a link that was idle. Clearing
`TCP_QUICKACK` after each read, and again 50 ms later, cut them from 0.74 and 0.70 per data segment to 0.52 and 0.56, which
is 11% of all segments. CPU per frame on loopback did not change (97 and 102 µs against 108 and 97), so it is not in the
product. It may pay where packets are tunnelled. Removing the rest needs another transport.

## What did not help

| Variant | Result |
|---|---|
| Sleep 20 ms between turns, to batch input | 7.8 s against 7.4 s to 90%, 127 against 121 µs a frame. A node gets a frame only every 20 ms, so a useful delay would exceed the invoice budget |
| `SCHED_BATCH` for the engine | Halved involuntary switches, which are only 0.15 a frame. 115 against 121, 81 against 83, and 90 against 92 µs a frame |
| A 100 µs time slice for the HTTP thread | p50 15 and 20 ms against 24 and 28, but p99 312 and 311 against 226 and 277. With a storage thread, short slices for both gained about as much as inline commits |
| Pause three commit times between commits that have no document | 22 and 33% fewer commits with a 10 ms sync, but 6.6 and 6.3 s to 90% against 6.3 and 5.8. Untested on a disk that 4,000 nodes saturate, where it may win |
| Code in 2 MiB pages | 96, 78 and 76 µs a frame against 80, 81 and 103. TLB misses on code were the wrong guess |

## A second look, with a precise method
Separate runs on a shared machine differ by 25%, which hides every small gain. So each of 400 nodes on two cores drew its
variants at random, in one `hubs` backlog on disk. A regression of each engine's CPU time on its frames, messages, commits and
variants has a standard error of 0.5%, and a variant that changes nothing measured −0.7 to +0.5%. It also gives the costs: about
30 µs to send a frame, 47 µs to receive a message, and 225 µs for a commit with its signatures.

A profile has 19% in writes to sockets, 12% in `epoll_wait` with its context switch, 12% in Ed25519, 11% in the commit's
system calls, 5% in the allocator and 3% in reads. With one write, read and wakeup a frame as the floor, little was left.

| Change by itself | Engine CPU time in each run (%) | Kept |
|---|---|---|
| Compare a signature's R with the small-order points as bytes | −1.2; −1.6; −1.7 | Yes |
| Keep peers' keys decompressed | −0.4; −1.2; −2.0 | Yes |
| Read and flush few links without allocating (a prototype of it) | −1.8; −0.7; −1.3 | Yes |
| Fat LTO with one code generation unit | −4.1; −3.3; −4.3; −4.8 | No: one build took 682 s against 284 s |
| `SCHED_BATCH` | −1.2; −2.5; −2.4 | No: an invoice would no longer preempt other programs |
| `send` and `recv` as direct system calls | −0.4; −0.7; −0.8 | No |
| A timerfd that is set only when the deadline moves earlier | −0.8; −0.3; −0.5 | No |
| No poll after a commit on the engine thread | 0.0; +0.2; −0.2 | No |
| Sign with `ring`, which I expected to be faster | +1.6; +2.0; +2.0 | No |
| Clear `TCP_QUICKACK` in a later turn, without a timer | +0.6; +1.5; +0.5 | No |

With loop detection by walks, the last one cut the TCP segments per frame from 2.07 and 2.13 to 1.83, including the
harness's polls. Total CPU time on loopback did not fall. It is worth a trial where packets pass through a tunnel.

The large gain was elsewhere. Test networks had no books, but a firm's node does, and it caught up a second after each lift:
a thread, two databases and several syncs. Commits without a document now wait 30 s more. CPU seconds of 400 nodes until 97%:

| No books | Books, before | Books, after |
|---|---|---|
| 26 | 53; 71; 60 | 31; 32; 27 |

These runs can end before the one deferred catch-up of each node, so they overstate the gain a little.

## A hub's signatures
Through the batch API a hub saved 34,000 to 40,000 invoices a second over 15 trustlines, 8,000 to 18,000 over 280, and only
2,900 to 3,600 over 3,000. With one invoice for each trustline in a batch nothing is shared: each costs one signature
(about 25 µs), one verification (50 µs), one frame each way and the wakeup of a peer, 130 to 170 µs of the engine in all.
Ed25519 was half of that. So one engine thread tops out near 7,000 a second on this machine, whatever the disk does.

Batch verification was rejected because it accepts signatures that strict offline verification refuses. Instead, up to
three threads verify ahead of the core when a turn has 32 or more signatures. Engine CPU per invoice, with 295 trustlines
and one invoice on each per batch, old and new alternately:

| Batches in flight | Before (µs) | With workers (µs) |
|---|---|---|
| 1 | 133; 140; 155; 169 | 99; 125; 119; 130 |
| 4 | 68; 80; 87; 87 | 57; 68; 67; 68 |

The rates themselves (1,800 to 10,800 a second) followed the load on the shared disk, and prove nothing either way. What
remains on the engine is the kernel's send and wakeup (45%) and signing. Signing on the workers would need a core that
takes signatures asynchronously. [A hub's batches](hub-throughput.md) later replaced these threads with a pool
that also signs and sends.

## Memory
A node starts with 1.4 MB of private memory. That rose to 2.9 MB as routes were added, because building the router held
the OpenAPI schemas of all modules at once and the heap never shrank. Dropping each module's schemas at once took the heap
from 2.4 to 1.1 MB, and the median node of a clearing run from 3.3 to 1.95 MB. A link costs a hub about 11 KB, of which
4 KB are rustls's read buffer. Its unbuffered API would save those, for a hand-written handshake loop; the budget of 15 KB
does not need it.

## Memory and history
Ten times the backlog raised the median node from 2.0 to 2.8 MB, a hundred times to 4.0 MB, and a thousand times to 4.5 MB
(largest 6.7 MB; 280 firms, and 60 for the last). The guess was SQLite's cache. But a larger backlog also means larger
batches. At a fixed batch size, for a node with 15 trustlines, in MB of dirty private pages, two runs each:

| Invoices so far | 0 | 1,000 | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|---|---|
| Batches of 50 | 1.8; 1.9 | 2.2; 2.2 | 2.2; 2.3 | 2.3; 2.4 | 2.3; 2.4 |
| Batches of 1,000 | 1.9; 1.8 | 4.0; 3.8 | 4.5; 4.2 | 4.8; 4.0 | 4.9; 4.7 |

So history fills two caches of 0.4 MB and no more. The rest is the peak of the largest batch, which glibc keeps: one
batch of 1,000 leaves 1.2 MB in the engine's arena and 0.35 MB of read buffers. A `malloc_trim` from a debugger returned
1.0 of 4.2 MB. It would be the only unsafe code, and the result would still not be flat, so it is not in the product.

## Isolation
A test network must cut a node off from its peers without privileges. A relay in front of a hub would need two
descriptors for each link, so the node does it itself: under the hidden `--supervised` flag, SIGUSR1 stops all reads,
writes, dials and handshakes, and SIGUSR2 resumes them. Unlike a real cut, the kernel still acknowledges packets and
delivers a close.

## Knowing the peers after the loss of the ledger
A wiped node answered 422 to invoices until the peer had dialed, also to a repeat of a saved one. Answering 503 for every
unknown trustline during some minutes after a start would be wrong in both directions: for a mistyped id, and for a peer that
is away for longer. `peers.txt` lists the peers beside the ledger instead. It also lets a node without an inbound address
recover. A node that has only its key still answers 422 until the peer dials.
