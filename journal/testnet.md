# Measuring a network without disturbing it

The harness must score and check up to 200,000 processes on 1,000 hosts, on the same cores as the nodes. All figures
here are from a shared 32-core VM with other work on it, unless a line says otherwise.

## The optimum

Every score divides by the maximum circulation, and a live run needs two of them, so the solver must take seconds at
300,000 edges. Keeping the least debt that preserves every net position is a minimum-cost flow with unit costs. Its
distances are small integers, so a primal-dual method needs few phases. Each phase is one Dijkstra search from the
deficits, then waves of pushes along arcs of reduced cost zero. Excess may stay anywhere between phases, which saves the
return of a preflow and the depth-first search of Dinic's method.

40,000 firms, seed 1, one run each. OR-Tools 9.15 (`SimpleMinCostFlow`) gave the same optimum to the cent on every
shape. Its times were taken later, at a higher load, so they only show the order of magnitude.

| Shape | Clearable | This solver | OR-Tools |
|---|---|---|---|
| uniform | 39.9% | 1.0 s | 6.3 s |
| hubs | 40.6% | 1.1 s | 3.2 s |
| tiers | 16.9% | 2.1 s | 7.5 s |
| regions | 39.7% | 1.2 s | 8.2 s |
| bridges | 39.8% | 1.4 s | 4.4 s |
| long-loops | 39.0% | 1.1 s | 8.2 s |
| deep | 0.6% | 4.5 s | 1.2 s |
| deep-backward | 0.8% | 4.4 s | 3.8 s |
| probe-storm | 42.0% | 1.2 s | 9.2 s |
| hub-contention | 1.7% | 0.2 s | 0.3 s |
| ring | 3.9% | 0.1 s | 0.1 s |

Splitting into strongly connected components first should make `deep` nearly free, but not `deep-backward`. It was left
out, because a backlog run computes its optimum on another thread during the set-up.

I expected the solver to fail on spatial graphs, whose distances, and so its phases, number in the hundreds. It did not:
40,000 firms take 4.0 s of CPU time with one or two vortices a side and 5.6 s with 8 neighbours, and 200,000 firms of `hubs` take 15.6 s.
So it is unchanged. The central solver of the report calls it from scratch for each 10 minutes of invoices.

## The score over time

| Option | Result |
|---|---|
| Poll each node's sum of receivables | Rejected on paper. A poll from before the last invoice shows too little debt, which looks like progress, and a wiped node shows none. |
| Poll each node's lifted total every second | Built first. It never overstates, since the total only rises. With 400 nodes on a two-core machine the harness took over 11% of the CPU, not counting the nodes' side. |
| Take the times from the logs, and poll only to know when to stop | Chosen. With 200 nodes on a core, polls every 5 s cut the harness from 4.6% to 1.6% of that core (one pair of runs at the same time). |

A `settle` entry is booked one link trip before both ends have it, so its own time would flatter the score. A whole
lift therefore counts at the booking of its last edge. That is early for the last one or two edges and late for the
rest. In a check on 150 firms the polls showed 99.89% at 5 s and the logs 99.93%. Each run compares its last polls
with the logs, and fails if they differ. The figures in [baseline.md](baseline.md) are from polls, which lag by up to a second.

Message counts still come from polls. A sum of evenly spread polls is half a period old, so the timeline shifts it by
that much; otherwise the count "until 90%" would be too low.

The start of a live score is a cut through running lifts. Cutting each edge by its own time leaves half-settled loops,
whose remainder counts as cancelled but is in no optimum. Each lift therefore falls on one side as a whole.

## When a run has ended

The first rule was 10 s without a message. That was a wrong guess: the planner later began to batch live invoices and
to pause for up to 16 s. A node now reports whether it has a timer, and a network without timers is silent after 1 s.
The rule also needs a poll of every node after the last invoice, or polls from a quiet period before it end the run.

A network can be without messages and still not at rest. After one host was killed, the reservation between a lift's
initiator and its first neighbour, both on that host, was still open when the run was stopped 115 s later, as the
rules demand until its deadline. The progress line now counts such nodes.

## Isolating a node

| Option | Result |
|---|---|
| Firewall rules or network namespaces | They need root. |
| A relay in the harness | Both ends dial, so it needs a port for each trustline and direction. A hub with 10,000 trustlines exceeds 20,000 descriptors, and its traffic would pay for the relay all through the run. |
| Signals to a node started with `--supervised` | Chosen. It costs nothing outside a fault, and other nodes lack it. The same flag makes a node die with the harness. |

A pause at a fixed time rarely meets a lift, hence `--faults-in-lifts`. With it, 144 firms in the `ring` shape (each
position paused once for 30 s, load average above 300) gave no split, a reservation of 30.05 s at a paused node, and at
most 8.93 s on the other edges.

The first test with a wiped node found a real fault. Until its peers had dialled again, the node answered 422 to the
repeat of an invoice that the peer had saved. The node now keeps its list of peers outside the ledger.

## Several hosts

The logs of a large network are too large to collect, so each host reduces its logs to summaries and
host 0 checks those. The hosts meet at one mailbox with idempotent requests. In the measured phase they send
independent heartbeats instead of keeping in step, so a paused host stalls nobody, and host 0 holds nothing that it
cannot get again. That is why host 0 can be resumed too.

On loopback this was tested with 50 hosts, and with three hosts of which one was paused for 8 s and another killed and
resumed. A real partition and a real power loss were not part of these tests.

[many-hosts.md](many-hosts.md) continues this for 1,000 hosts.

Each host syncs an answer to its journal just after it arrives. An answer in that short window is lost at a power loss,
and the invoice is then sent again, so its loss by the node would go unnoticed.

The backlog keeps the file order on a trustline even when both ends issue invoices. That costs one barrier each time
the issuer changes on the busiest trustline. Without it, a workload with tight limits gets refusals that depend on timing.

## Stopping a live run at its target

The test of two hosts failed in 32 of 480 parallel runs, with 93.75% against a target of 100. The nodes were right; the
harness had stopped them early. It estimated the score from one snapshot, which it reads node by node while lifts run.
A snapshot with half of a lift gave an optimum of 20 and then counted the other half, 150, as progress.

Counting open reservations as settled was considered, but it fails in the same way for a half-reserved lift. Instead a
second snapshot now confirms the estimate: its optimum is an upper bound of what is left, however the reads interleave.
That costs one more solver run. The test then passed 960 of 960 runs.

## The launcher's settings

Test nodes differ from a user's in three ways, each of which saves CPU time only when hundreds share a core: no books
database, no address space randomization ([runtime.md](runtime.md)), and priorities for hubs and the harness
([scale.md](scale.md)). They stay the default, so that figures can be compared with earlier ones. `--books`, `--random-addresses`
and `--equal-priorities` each remove one, to measure what it gains by itself.
