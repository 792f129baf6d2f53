# Congestion control on unequal hosts

## Problem

At 40,000 real processes, lifts stopped about 80 s into a backlog and the whole network planned again, several times. A
backlog with 150 invoices a second stood at 77% six minutes after the last one. [scale.md](scale.md) has those runs.

## Method

Real runs used 100 two-core VMs with a 20 ms round trip, `hubs` with 40,000 firms and `--backlog-per-firm 8`. A temporary
patch logged each host's counters every 5 s, and another one each search and lift. The simulator had 400 firms on two
cores at 0.22 ms a frame, and a patch made one host in 16 slower. Each figure is one run.

## What the counters showed

The waves always began at about the same time, so I suspected a timer: TCP keepalives of links that went idle together.
That was wrong. A host sent at most 250 keepalives a second beside 3,200 frames, and hardly a packet was dropped. Three
other things happened:

1. **Seven hosts sent most `Congestion` messages,** 110,000 to 320,000 each against a median of 1,800. Such a message
   slows only the neighbour, and an answer to a dropped probe costs as much as forwarding it. About 1,000 links timed out.
2. **Heartbeats appeared in a run without invoices,** up to 17% of all frames. A lift that aborted after its link had
   reconnected restored debt, which the planner took for an invoice. The batch that followed stopped all lifts.
3. **The threshold fell far too fast.** The median tick was 0.4 s, but a tenth of the nodes saw no delay and had ticks of
   15 ms. They searched most, and their low floors spread. In the simulator the median floor fell from 1,063 to 14 in 50 s
   while origins still had a capacity of 2,600, so the gain of a search fell from 80,000 to 1,900.

## Options

Real machines, backlog. Each row adds to the first unless it says otherwise.

| Change | To 90% | Score at 140 s | Link timeouts on the median host |
|---|---|---|---|
| None | 155 s | 88% | 8 |
| Nodes remember their lifts 20 s longer | 110 s | 93.5% | 17 |
| The same, and no probes to a congested neighbour for 60 times its delay above 0.1 s | not reached | 86.6% | 0 |

Avoiding slow nodes bounds their queues, but the plan then remains exactly where they are, and the other nodes cut what
they can reach into narrow loops.

Simulated, uniform, 6,400 firms, one host 1.3 times slower. The first row already avoids congested neighbours and has the
longer memory. *Gain* is the multiple of its queueing delay that a node puts into the path load.

| Change | To 90% | Probes per trustline |
|---|---|---|
| None | 88.4% at 130 s | 127 |
| Floor of at least a quarter of the origin's width | 88.0% at 130 s | 122 |
| Probes hold the threshold up four times as strongly | 89.2% at 130 s | 124 |
| Probes carry the mean load of their path, gain 8 | 89.6% at 130 s | 107 |
| The same, gain 20 | 89.5% at 100 s | 71 |
| The same, gain 80 | 79 s | 52 in 100 s |
| Gain 20, neighbours not avoided | 81.5% at 100 s | 82 |
| Gain 20, neighbours not avoided, **no shedding** | 55 s | 62 in 100 s |

The path load did little while nodes still shed: a dropped probe reports nothing, so the slowest hosts were invisible. I
had added shedding to protect them, and it was what kept them overloaded.

With a host 1.5 times slower and no shedding, gains of 40 to 160 took 65 to 70 s, and a load that grew with the square of
the delay 78 to over 100 s. A half-life of 3 s in place of 10 s lost the effect, because the delay decayed between probes.
Shedding from 0.3 s cost 4 s, so it stays as a last resort from 0.35 s. A cap of 0.6 s on the tick cost nothing against 2 s.

The load counts only above 8 ms. Without that, one fast machine with 2,000 firms took 8.3 s instead of 6.9. Sharing the
disk's delay in the same way saved a third of the probes there, but no time, and was dropped.

## The memory of lifts

Real machines, 150 invoices a second for 120 s from the switch to clearing. The memory counts the load's part of a tick.

| Design | Invoice p50 / p99 | The backlog | After the last invoice |
|---|---|---|---|
| Shedding, mild avoidance, memory of 100 ticks | 347 / 3,463 ms | No wave | 87% after 330 s |
| Path load, memory of 25 ticks | 74 / 1,304 ms | No wave | 90% after 244 s |
| Path load, no added memory | A host was lost | Planned again at about 94% | A new plan within 35 s |

A long memory also suspends the excess of the next batch, which is then lifted on a poor plan. In the simulator (uniform,
3,200 firms) 90% came 59 s after the last invoice without it, 57 s with 8 ticks and 151 s with 25. On tiers it was 46, 32
and 32 s. So it is 8. Forgetting all lifts when invoicing pauses repaired most of the loss at 25 ticks, and gained nothing at 8.

Not treating restored debt as an invoice changed no simulated score by itself. A directed test shows that it starts no
heartbeat. Its gain on real machines is unknown, because the later backlogs had too few link timeouts to show it.

## The largest hub

With a machine for each firm, one seed of `hubs` with 40,000 firms then stalled at 82%, where earlier code had reached 90% in
13 to 14 s. The hub got 1.3 million messages, twice the usual number. Its 10,000 neighbours each waited a fixed half tick
after a dropped probe, which still let enough through to keep it overloaded. The wait now grows with the hub's delay, and
three seeds took 12.0 to 14.1 s. Leaving the hub out of the path load changed nothing.

## Result

Commit 2b9faa6, on other machines and seeds than the earlier runs, with 2 million invoices. It also forgets dead ends
([search.md](search.md)).

| 40,000 processes | To 90% | To 99% | Messages per trustline until 90% |
|---|---|---|---|
| `hubs` | 151 → 77 s | not in 600 s → 144 s | 188 → 80 |
| `tiers` | 94 → 68 s | not in 420 s → 130 s | 124 → 71 |
| `uniform` | 260 → 125 s | not in 330 s → 372 s | 357 → 120 |
| `hubs` with 150 invoices a second, from the last one | not in 360 s → 86 s | | |

At 4,000 processes on one machine the backlog's median time rose by 0.6 s, within the range of three runs. A burst's fell
from 19.5 to 16.6 s.

## Not solved

- The first plan takes 15 to 25 s on `hubs`, 35 s on `uniform` and 65 s on `long-loops`. A looser test of convergence, and other
  ages and steps for targets, changed less than a new seed does (21 to 32 s on 12,800 simulated firms).
- Invoices wait in the same queues as probes, on hosts that are still saturated. A higher gain would trade clearing time
  for latency; none that I tried came near 100 ms.
- `bridges` stood at 98% from 150 to 270 s, probably because suspended excess waits until even the smallest lifts are over.
- The path load cannot tell load from permanent jitter.
