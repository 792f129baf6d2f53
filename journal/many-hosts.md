# A harness for 1,000 hosts

## Problem

Every host read all invoices: 1.4 GB and 43 s of CPU time on host 0 for 200,000 firms and 10 million invoices. Host 0 also
received every lift edge of the network. One lost machine had already cost a run of 40,000 processes its whole check.
Each figure below is one run on rented VMs with a 20 ms round trip, with the tree search of commit 827700f.

## Reading the workload

| Option | Result |
|---|---|
| Generate it on each host | 27 s and 1.1 GB on every host. |
| Split it into one file for each host beforehand | Not built. It would be fastest, but adds a format and fixes the number of hosts. |
| Read the files in chunks, and keep the host's own invoices | Chosen. With 200,000 firms and 1.6 million invoices: 6 to 10 s and 180 MB on a one-core VM, and 304 MB on host 0 with the solver. |

## Checking the logs

A trustline's check needs its two ends, and a lift's check all of its edges, so both can be sharded by a key. Each host
publishes its parts and up to 64 hosts fetch them. Pushing was rejected on paper: a checker that loses power would lose what
it had received, and nobody would send it again. The check took 3.7 s against 6.5 s at 40,000 processes, and 5.0 s at 60,000 on
300 hosts, where no harness exceeded 146 MB before the report. 1,000 hosts with 1,000 firms on one machine took 6.8 s.

## Lost hosts

Both ends store a trustline's whole log, so the surviving end is summarized twice, once as the lost one. My first rule
excused only the lifts with an edge at a lost firm. On six machines, with one destroyed and one restarted, it reported 43
violations of P4. A reservation that the lost firm never confirmed is in no log, so the path can end one hop before it. An unclosed
path that ends beside a lost firm is now excused too. I did not verify that this explains all 43; the long reveal timeouts below may account for some.

## Rehearsals

| Run | Connect (s) | Result |
|---|---|---|
| 40,000 processes, 100 two-core machines, no fault | 53 | 90% in 79.3 s, against 79.0 s for 827700f. One reservation lasted 35 s, which breaks P4. |
| 20,000, 100 one-core machines; ten lose power at 36% | 59 | 58% after 240 s. P1 to P3 held; 210 reservations broke P4, the longest with 263 s. |
| 60,000, 300 one-core machines | 250 | 71% after 210 s without a fault. Ten machines then lost power and one was destroyed while lifts were still open. P1 to P3 held. |

- The 263 s equal the longest reveal timeout, which a loaded network grants. Such a lift now ends by a message.
- The last run passed P4 with a reservation of 293 s, only because the checker counts from the end of the run's last fault.
  A late fault hides every earlier delay.
- After the power loss, a host took 46 to 107 s until all of its nodes answered, and 102 to 109 s until they were synced. The first nodes
  were busy with their peers while the harness still started the others. It now suspends each node until all exist. That
  took 27 to 41 s in the last run, but on a nearly idle network, so the gain of the change by itself is not known.
- One core is too little for a hub with 10,000 trustlines behind a tunnel. Every logged dial failure of the last run before the faults
  was to that hub, 7,800 during the set-up. A listener evicts a handshake after 2 s when its queue is full, which probably wastes much of that work.

## Hosts that cannot reach each other

The first run of 200,000 processes on 1,000 machines failed in its set-up. Two hosts lacked links to some others, about 50 of those
waited 300 s for a sync and failed, and that many lost hosts end a run.

| Question | Rejected | Chosen |
|---|---|---|
| When to start | A timeout on each host, which cannot tell a slow network from a broken pair | Host 0 sums the unsynced ends, and starts when at most 0.5% are left and their number stalls |
| Which open lifts to excuse | Those on any trustline that its node calls disconnected, which would hide a node that fails to reconnect | Only where the harness's own probe of the other host fails |
| Shards between such hosts | All through host 0, an estimated 0.8 GB for 200,000 firms | Directly, and through host 0 after a failure |
| Logs that differ across the cut | Skip them | One must continue the other |

A test on one machine gives two of 21 hosts wrong addresses of each other. With 8 invoices for each firm, generating 200,000 firms takes
3.6 s and 343 MB, so each host now does that itself. Their optimum takes 16 to 28 s, beside the set-up.

## Faults at full size

One machine holds about 4,000 processes, and cannot lose power for some of them. Two questions therefore need many machines.

1. **Do invoices on the other trustlines keep their p99 while the largest hub is killed at peak traffic?** That hub has 10,000 trustlines only among 40,000 firms,
   and its partners' redials and new plans share a real network with the invoices. The smallest such network is 100 machines with two cores.
2. **Do P1 to P5 hold among 200,000 firms when ten of 1,000 machines lose power during the lifts?** That has never run. One core for each ordinary machine suffices.

Ten machines rehearse both first, because a mistake in the timing has already cost one run of the second its power loss.

### The rehearsal

2,000 firms on nine two-core machines and one with a single core, which lost power 3 s after the switch. The build had the clearing of 9f61b21f.

- That machine needed 38 and 45 s to restart its 202 nodes, with no idle time. The others had cancelled 73% by then.
- The score then stood at 75% in one run, which I stopped after 150 s, and at 80% in the other. It rose again after 170 s, and reached 90% after 181 s and 99% after 227 s. P1 to P5 held.
- The cause is the batches. The links return over 40 s, each group starts a batch, and the period doubles as it does in trade. The last links then wait until
  the network counts as idle. The simulator's nodes return at one moment, so it reaches 99% within 5 s of their return.
- I left that as it is. In trade, a returning firm's debt waits for the next admission anyway, and without the doubling one flapping link would make every node plan each second.

### The runs

Commit 9b0f8ae7 with thin LTO, a 20 ms round trip, `hubs --amounts-by-size --backlog-per-firm 8`, and one run each on a fresh seed. That build also had a rule for lifts that
are a week old, which was [removed](split-attribution.md) afterwards. At most 500 machines were available, so the second question ran on 500 with two cores instead of 1,000 with one.
Four of them had four cores. That is the same number of cores, but ten machines are 2% of the firms instead of 1%.

| | A backlog | The largest hub is killed | Ten machines lose power |
|---|---|---|---|
| Processes; machines; seed | 40,000; 100; 4801 | The same, with 150 invoices a second for 70 s | 200,000; 500; 2202 |
| The fault | None | At 20 s, for 10 s | At 20 to 26 s, with 18 to 30% cancelled |
| **To 90%** | **31.5 s** (target 25) | 79% of the day's optimum at 70 s | **160.5 s** (target 90), and 80% at 90 s |
| Promises | P1 to P5 | P1 to P4; it ended before P5 was due | **P1 to P5** |
| Lifts: committed (mean hops), aborted, split | 26,167 (9.0), 660, 0 | 45,234 (10.2), 366, 0 | 164,349 (24.9), 2,845, 0 |
| Messages per trustline until 90% | 23.0 | 56 in all | 97.5 |
| Planning: half of the machines, 90%, the last (s) | 29, 29, 33 | 66, 67, 69 | 161, 163, 174 |
| Walks | 33, 33, 34 | 65, 68, 73 | 164, 166, 174 |
| Lifts | 26, 28, 28 | 44, 60, 71 | 109, 119, 135 |
| Cores (%): user code; kernel and interrupts; idle; disk; hypervisor | 12; 34; 37; 3; 14 | 14; 36; 35; 2; 12 | 14; 37; 35; 2; 13 |
| The oldest reservation (s) | 6.6 | 31 | 120 |
| Connecting (s) | 86 | 70 | 226 |

**The killed hub.** All 10,500 invoices were saved, and 43 took over 10 s. On the other trustlines the median was 33 ms and **the p99 432 ms, which misses 100 ms.** The kill is not
the main cause: in each of the 20 seconds before it, the p99 was already 135 to 811 ms. The first plan of a whole backlog saturates these machines, and an earlier run without a fault had 238 ms.
Steady trade without a backlog was not run at this size. Some seconds had invoices of over 1 s until 35 s after the hub's restart.

**The power loss.** The ten machines restarted within 8 s, needed 48 to 108 s to start their 400 nodes, and were synced after 109 to 118 s. One more machine was slow throughout, and counts
as having had an outage. Clearing never stopped, but gained only 4 points from 96 to 131 s.

- The bound is the planner. It sent 50 of the run's 109 messages per trustline, and 38 of those were levels, against 6.8 in the backlog without a fault.
  I did not separate how much of that the fault caused and how much the size: no run of this size without a fault was made.
- The network carried up to 1.8 million messages a second, and 0.9 million on average. At the peak rate, the 146 million messages until 90% would take 80 s, so
  90 s needs fewer messages, and not only less waiting.
