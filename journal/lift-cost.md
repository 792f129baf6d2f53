# Frames, syncs and latency of one hop

## Problem

A hop costs 2.5 frames to reserve and 3.5 to settle, about 4 syncs and 4 signatures, and 1.25 round trips in sequence. With walks,
lifts are half of all frames, and loops have up to 2,047 hops.

Every figure is one simulated run of 1,000 firms, with an early version of the walks. "Busy cores" is `--firms-per-host 250 --frame-ms 0.22
--wakeup-ms 0.13 --commit-ms 0.48`, and "shared disk" is `--firms-per-host 250 --cores-per-host 8 --syncs-per-second 575`. The counts include
loop detection and the backlog.

## Fewer frames

Nothing waits for a follower's answer to a commit, for the `settle` entry or for its acknowledgement. They can wait for the next
frame on their link.

| `uniform` | Frames a hop, own machine | Seconds to 90% | Frames a hop, busy cores | Seconds to 90% |
|---|---|---|---|---|
| Send at once (**kept**) | 12.7 | 9.9 | 13.0 | 51.8 |
| The acknowledgement waits 1 s | 12.1 | 10.5 | 12.3 | 51.6 |
| Also that of a reservation, at a debtor | 11.7 | 9.9 | 12.1 | 52.2 |
| All three wait 0.25 s | 11.5 | 10.4 | 12.3 | 52.4 |
| All three wait 1 s | 11.0 | 10.9 | 11.6 | 52.1 |

Up to 14% of the frames go, but no time: the last settlements come seconds later, and each wait needs a timer. Delaying only the sync of a
committed `settle` entry by 0.25 s took 4.85 syncs a hop to 3.83, again without saving time. Neither was tried on real machines.

**Settling without the follower's consent** would save a frame on half of the edges. It is unsafe: a creditor that appends the entry
and then fails for a week forces it on a debtor that has aborted at its deadline.

## Less latency

A debtor that is the sequencer waits a round trip for the creditor's acknowledgement. If it forwarded at once, a hop would take 0.75
round trips instead of 1.25. But one lost disk would then split the lift, unless a second wave confirms every edge before the
reveal. That wave costs a seventh frame, and saves 1.3 s on 130 hops of 20 ms, once at the end of clearing. It was not built.

## The write pacer

| Seconds to 90% / 99% on a shared disk | `uniform` | `hubs` |
|---|---|---|
| No pauses | 30.2 / 57.5 | 32.3 / 68.0 |
| Pauses of up to T / 4n | 22.4 / 41.0 | 20.2 / 40.8 |
| The same, also for a lone lift | 21.4 / 38.3 | 19.2 / 38.4 |
| The same as the second, without the extension for an overloaded disk | 22.4 / 41.0 | 20.8 / 41.7 |
| Pauses of up to T / 2n (**chosen**) | 20.2 / 34.2 | 14.9 / 30.8 |

One bound for each write replaces three special cases: a target time for each position, 1.5 s more for each hop of a long loop,
and a count of claims. A lone lift still does not pause, because on an idle disk with jitter that took seconds. The extension for
overload stays: at 125 syncs a second, `uniform` reached 90% in 196 s with it, and the run without it was stopped unfinished. Reservations
then last over a minute, so at that load loop detection has to admit fewer lifts.

A follower's proposal of an invoice used to wait for whatever lifts had yet to sync. It now overtakes them, which saves one of three
syncs in sequence.

## The roofline of a hop

With one sequencer and P1, an entry needs two frames and two syncs, and a follower's proposal a third frame. A hop has two entries and
one or two signals, so 6 frames is the floor of format 2. Only concurrent lifts on one link go below it.

On a real two-core host with 400 nodes, a turn costs 0.28 ms with cold caches, and the host sends about 2,000 frames and 400 commits
a second while it lifts. A profile of 600 real processes around one hub agrees that wakeups, not instructions, are the cost:

| Share of the samples | Kernel | Ed25519 | libc | The rest |
|---|---|---|---|---|
| The hub | 44% | 22% | 10% | 24% |
| The other nodes and the harness | 52% | 7% | 11% | 30% |

That hub computed for 1.5 s in all for 1,055 lifts, its plan included. Two further attempts gained nothing:

- On a busy host, the acknowledgement of a committed `settle` entry waited up to 2.5 s for another frame. Simulated with 400 firms a
  host, `hubs`, amounts by size and `uniform` took 32.9, 23.8 and 35.6 frames per trustline instead of 32.5, 24.0 and 35.0.
- mimalloc, in [the simulator's entry](simulator-speed.md).

So the cost of a hop is unchanged, and [the search](search-rules.md) spends fewer hops where they are expensive.

## Deferred heads on real processes

A profile of commit ef83a8b without LTO: `hubs --firms 1000 --backlog-per-firm 10 --seed 7001` on eight cores, until 99%. Its 623,000 frames
had 1.07 messages each, and lifts sent 41% of the messages. Shares of the samples that were not idle:

| Engines in the kernel | Of that, `fdatasync` | `epoll_wait` | `pread`, which reads `/proc` | Ed25519 | Allocator | TLS | Loop detection |
|---|---|---|---|---|---|---|---|
| 45% | 9% | 7% | 6% | 15% | 9% | 4% | 4% |

Without any signature, allocation or reading of `/proc`, 70% of the time would remain. Halving it therefore needs fewer frames.

The prototype *defers* a head that adds only committed `settle` entries, at both ends. Unlike the waits above, it is not signed until
it leaves, so the link's next entry also shares its signature and verification. Each row is one run, beside other work on the machine
and its disk. A row adds to the one above, and "or" replaces it.

| Variant | CPU (s) | Hops | CPU a frame (µs) | CPU a hop (µs) | Signed messages a hop | Commits a hop | To 90%; 99% (s) | Oldest reservation (s) |
|---|---|---|---|---|---|---|---|---|
| None, while profiled | 78.1 | 54,800 | 125 | 1,424 | 3.04 | 2.56 | 5.5; 9.5 | 3.8 |
| None | 75.9 | 40,200 | 175 | 1,887 | 2.87 | 2.64 | 6.2; 8.9 | 2.4 |
| Buffers that fit glibc's thread cache | 72.4 | 41,900 | 150 | 1,725 | 2.83 | 2.53 | 6.3; 8.7 | 2.5 |
| Defer for 100 pacing delays, up to 1 s | 77.4 | 40,000 | 176 | 1,935 | 2.90 | 2.71 | 6.4; 9.2 | 2.4 |
| or: also for 1 s while several lifts are open | 77.2 | 46,800 | 170 | 1,648 | **1.71** | 2.25 | 6.2; 8.6 | 3.1 |
| Read `schedstat` at most every 100 ms, and `loadavg` every 20 ms | 72.6 | 48,700 | 160 | 1,489 | **1.72** | 2.17 | 6.2; 8.4 | 3.3 |

Deferral removes 40% of the signed messages and about 15% of the commits of a hop. The two runs without a change differ by more than
any variant does, so no gain in CPU time is shown. The pacing delay was the wrong trigger: it changed nothing, presumably because it is
near zero while this host lifts. The wait of a `settle` entry for another write has the same trigger.

**None of this is in the product,** because neither the fault campaign nor a run with invoices has tested it. The branch `deferred-heads`
has the code. One risk is known: a committed `settle` entry changes the planner's `reserved` and `max_debts`, and a later
message of the sequencer can now overtake that entry, which loop detection assumes never happens.
