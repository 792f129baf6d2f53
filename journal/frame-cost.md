# The CPU time of a frame

## Problem

A trustline should take 8 ms of CPU time instead of 16. Fewer frames, syncs and signatures are one half of that. This page is the other: what each of them costs.

## Method

`hubs --firms 600 --backlog-per-firm 10` until 99%, on five cores of a 32-core Xeon VM whose other cores had a load of 60 to 500. Equal runs differ by 40% there.
So each node of one run drew its variant at random, as in [runtime.md](runtime.md), and a regression on its frames, messages, commits and lifts gives the
variant's share of the engine's CPU time. The standard error is 0.2 to 0.3%. The builds have no LTO unless stated.

## Profile

At 34cbbd64 a frame took about 130 µs, 9 system calls and 2.0 TCP segments. Unlike on the EPYC of earlier profiles, most of that is user code:

| Percent of the busy time | 34cbbd64 | With the changes, without LTO |
|---|---|---|
| Ed25519 | 19.7 | 23.2 |
| TCP | 9.3 | 11.7 |
| Syncs and files | 9.6 | 10.6 |
| The allocator | 7.8 | 6.6 |
| `epoll_wait` and the scheduler | 5.0 | 6.1 |
| The harness and the HTTP threads | 5.3 | 2.2 |
| TLS | 3.8 | 2.2 |
| Reads of `/proc` | 2.4 | 1.1 |
| The rest: the core, collections, encoding, copies | 37 | 36 |

The first three rows and the scheduler do not depend on the engine's code. They were 44% of the time, so even free code gives only 2.3x at equal counts.

## Changes

| Change by itself | Engine CPU time (%) | Kept |
|---|---|---|
| The program's code in 2 MiB pages | −10.9 | Yes |
| Fat LTO with one code generation unit, against the thin release build | −11.3; −10.8 | In the packages |
| The same with 2 MiB pages | −12.6; −12.5 | In the packages |
| The run queue is read at most every 50 ms after input, and always after a timer | −3.3; −2.4 | Yes |
| An encoding starts with a buffer of 256 bytes | −2.5; −2.2 | Yes |
| The time zone's name comes from the link `/etc/localtime` | 1.1 of the HTTP thread's 3.1 ms a node | Yes |
| Only the ciphers of rustls remain after a handshake | About −2, from the profile. Its purpose is [memory](giant-hub.md) | Yes |
| The write pacer times only the sync | +1.7, with 3% more commits | Yes, for hubs |
| One arena of the allocator | −0.3 | No |
| That arena with `glibc.malloc.hugetlb=1`; I did not check that it got huge pages | +0.4 | No |
| A thread cache of 64 blocks, and no fast bins | −0.4 | No |

LTO and huge pages overlap, probably because both cut the pages of code that a turn touches. I first measured no gain from huge pages,
because the page cache already held the aligned program in large folios, and the kernel mapped those without any advice. The reference is therefore a copy
that `dd` wrote in blocks of 4 KiB. The advice is for such a file. Alignment costs 9 of the 28 random bits of the code's address.

With fat LTO, a release build from nothing took 21 minutes of CPU time, much of it on one core. That took over 12 minutes on 32 busy cores, against 2.6 with thin LTO on quiet ones. The README's first command
includes that build, and 4,000 processes wait for their disk rather than for a core. So only `packaging/build` uses fat LTO.

## Signatures

| µs, hot, the best of 30 rounds | Sign | Verify |
|---|---|---|
| `ed25519-dalek` with AVX2 (**kept**) | 18.9 | 45.7 |
| Its AVX-512 backend, which needs a flag of the compiler | 18 | 38 to 41 |
| `graviola`, which has the assembly of s2n-bignum | 10 to 11 | 38 to 41 |

The better of these would save about 4% of a run, and half of that with half as many signatures. That does not pay for a second library of curves, which needs
recent processors. A table for each peer's key would cost more than the 15 verifications of a trustline save. Batch verification stays out: a peer could
make a signature that passes in a batch with a probability of 1/8, and fails the strict check of a statement.

## Bare acknowledgements

A trace of one run (`tcp:tcp_probe`) gives the acknowledgements that no frame in the other direction could have carried:

| An acknowledgement may wait for (ms) | 40 | 200 | 500 | 1,000 | 2,500 |
|---|---|---|---|---|---|
| Bare ones for each frame | 0.37 | 0.13 | 0.05 | 0.03 | 0.02 |

That run took 5 s to 90%. One on 100 machines takes ten times as long, so I expect the first column there at 400 ms, and the second at 2 s. TCP waits for 40 ms at most on
a short link, so no socket option can remove most of them there. Datagrams could reach about 1.35 packets a frame with a wait of 400 ms. But a lost frame would then
stall its lift for longer than that, and each remaining acknowledgement would be a timer and a wakeup in two processes instead of a few microseconds in the kernel.
I did not build them: those machines are idle for 40% of a run, so packets are not their bound yet.

## What stands in the way

Whole runs, alternately and without LTO, with the other changes of the same hours: 174, 150, 150, 145 and 123 µs a frame before, and 136, 135, 125, 115 and 125 after.
That is 1.2x, against a goal of 1.5x. A release build with all changes was not timed; the table suggests 1.25 to 1.3x.
The invoices' p99 in the workload of `docs/performance.md` was 30, 12, 15 and 16 ms before, and 14, 259, 46 and 16 ms after. In the run with 259 ms the slowest
invoices waited for 131 ms for the shared disk. These runs cannot show a difference of 2 ms.

No function of the core has 1.5% of the time. What remains is the counts: a commit costs 100 to 150 µs and a hop 220 to 300 more, against 50 to 65 for a frame.
Profile-guided optimization would put the hot code together, but needs a profile in the repository or a build in two stages. It was not tried.
