# Where the time goes at full size

## The question

Correctable lifts have run on one machine and in the simulator, but never across a network. One machine with 32 cores holds about
4,000 processes, a tenth of the 40,000 firms, and has no round trip, no slow machine and no hub with 10,000 trustlines. So only many
machines can answer this: at 40,000 firms, how long does each phase take on each machine, what do the cores do meanwhile, and
why are the last machines last? The smallest network that answers it is the one of the targets, 100 machines with two cores, because
400 processes already saturate such a machine.

## Method

100 virtual machines with two cores, a 20 ms round trip, and 40,000 processes with 300,000 trustlines. The traffic passes through a tunnel
process on the same cores. Commit ab8b9d68, whose clearing is that of 15a433ea. All runs used the same machines, in the order A, 0.4.0, B, C.

```sh
sinbrook testnet generate hubs --amounts-by-size --firms 40000 --backlog-per-firm 8 --seed 4701 --output-directory workload
sinbrook testnet run workload --directory network --hosts hosts.txt --host-index INDEX --target-percent 99 --report report.json
```

Run C adds `--live-rate 150 --live-seconds 90`. The report's `time_use` has each machine's samples. A machine has *finished* a phase once it has done
90% of its own part. The first plan is the planning of the first 45 s, because later batches plan again. Nodes are polled every 5 s, so each time is
uncertain by about 2 s. In run A, `perf record -a -g` also sampled five machines during the first 25 s.

## The table

| | A | B | C, with invoices | 0.4.0 |
|---|---|---|---|---|
| **To 90% of the optimum** | **67 s** | **91 s** | About 90 s | **45 s** |
| The limit for these messages; for the fewest messages | 26 s; 4 s | 31 s; 4 s | | 22 s; 4 s |
| To 99% | 97.2% after 150 s | 98.0% after 130 s | | 141 s |
| Messages per trustline until 90% | 29.1 | 33.7 | | 24.2 |
| Connecting all trustlines, before the clock starts | 148 s | 97 s | 86 s | 61 s |
| The first plan: half of the machines, 90%, the last | 23, 23, 31 s | 24, 27, 35 s | 33, 34, 39 s | |
| Walks, until the run was stopped | 123, 125, 132 s | 112, 113, 114 s | 98, 99, 100 s | |
| Lifts | 67, 70, 83 s | 92, 95, 98 s | 53, 54, 57 s | |
| An invoice: the median, the slowest 1% | | | 30 ms, from 303 ms | |
| Cores until 90%: idle, waiting for other nodes | **40%** | **48%** | **53%** | |
| Waiting for the disk | 2% | 2% | 2% | |
| Taken by the hypervisor | 12% | 12% | 12% | |
| The nodes, with their system calls | 13% | 12% | 10% | |
| The harness | 2% | 2% | 2% | |
| The tunnel, the kernel's workers and the machine's services | 31% | 24% | 21% | |
| The last machine of the first plan | A hub with 3,334 trustlines | The same | The same | |
| The last machine of the lifts | The slowest: 58% taken, 3% idle | An ordinary one, 55% idle | | |

P1 to P4 held in every run, and so did P5 in A, B and 0.4.0. Run C was stopped before P5 was due. Its shares cover the whole run.

The profile splits the first 25 s of three ordinary machines, and of the one that has only the hub with 10,000 trustlines:

| Percent of both cores | Ordinary | The hub's |
|---|---|---|
| Computing in the engine | 7 to 8 | 11 |
| Its wakeups and other system calls | 4 to 5 | 4 |
| Sending and receiving: TLS and TCP | 2 to 3 | 6 |
| Sending and receiving: the tunnel and the kernel's workers | 22 to 24 | 41 |
| Disk: writes and syncs | 1 | 1 |
| The harness and the HTTP threads | 4 to 5 | 0 |
| The machine's memory scanner | 15 to 16 | 1 |
| Idle | 39 to 44 | 37 |

**The limit.** In the first 10 s the median machine is only 14 to 19% idle, and the network carries 300,000 to 320,000 messages a second. I take 330,000 as its capacity.
Run A's 8.7 million messages then need 26 s. Any protocol needs one message each way on each trustline, and four for each lift hop. With
the 180,000 hops of run C, that is 1.3 million messages, or 4 s. A hub's core is a second limit: the largest one computed for 21 s until 90% in run A.

**The long tail is short.** 90% of the machines end a phase within 4 s of the median, and the last one within 13 s more. Loops cross many machines, so all of them
wait together. The last machine of the first plan has more work, and that of the lifts is a slower machine or none in particular.

## What they wait for

After the first 20 s the rate falls from 300,000 to under 80,000 messages a second, and to 30,000 in run B, while the median machine is 44 to 70% idle. So the
coordination bounds the run, not the machines. Three more runs changed its constants, one run each on the same machines:

| Change | To 90% | Idle |
|---|---|---|
| None (A and B) | 67 and 91 s | 40 and 48% |
| Walks start eight times as often (`WALK_INTERVAL_HOPS` 1,000) | 91 s | 41% |
| Less pacing (`PACING_GAIN` 2, `ADMISSION_DELAY` 32 ms in the pacer) | 56 s | 35% |
| Both, and busy hosts end no new walk (`NEW_WALK_DEPTH` 0) | 83% after 96 s | 48% |

I expected too few walks. That was wrong: more walks clear less. In the last run the hub's machine sent a steady 1,200 to 1,600 messages of walks a second from 40 to 70 s
with a third of its time idle, while the network sent twice as many `busy` messages and finished 30% fewer lifts.

## The cause: a storm of walks

The simulator reproduces these runs, with the plateau, at a size that fits one machine (8 GB, 5 minutes of CPU):

```sh
sinbrook simulate workload --seed 1 --firms-per-host 400 --frame-ms 0.1 --wakeup-ms 0.1 --commit-ms 0.4 --sync-ms 1 \
    --tunnel-ms 0.1 --host-speed-ratio 2 --target-percent 95
```

With 10,000 firms only some seeds were slow, and exactly those had `batch` messages. One link that comes up late, or one invoice, starts a
batch with the shortest period. Every node then shortened its interval between walks in proportion, 60-fold, so that a new loop in an idle network would clear
within seconds. During a backlog, all nodes thus started walks at once. The hubs sent them back, and each node that had started one doubled its interval.

| Who shortens the interval | 40,000 firms: to 90% | Probes per trustline | 10,000 firms and 4 invoices | A burst of 16,000 invoices |
|---|---|---|---|---|
| Release 0.4.0, which has no such rule | 36.1 s | 1.5 | | |
| Every node | 97.7 s | 6.7 | 22.5 s | 19.5 s |
| No node | | | 19.7 s | 15.6 s |
| Each node, less so the smaller its share of the whole plan | | | 19.5 s | 18.9 s |
| **Only nodes whose own debt the batch admits** | **31.7 s** | 1.8 | 19.3 s | 16.7 s |
| The same, and `FRAMES_PER_WALK` 2 in the pause after a hop | 30.1 s | 2.2 | | |
| The same, with the lower pacing of the third run above | 33.3 s (no batch occurred) | 1.7 | | |

Each figure is one simulated run. The first two rows ran to 92%, and the others to 95%. Each new loop passes a node with new debt, so the chosen rule
keeps the quick start. The shorter pause at hubs also cut the aborted lifts from 284 to 49; it is not adopted, because its effect on a hub's invoices is not measured.

## After the fix

The simulator has no tunnel that steals cores, and the batches have changed again since. Does the fix hold on the real machines, against 0.4.0?
That needs the same 100 machines, for the same workload. These are 100 other machines of that kind, with commit 5e4596b0 and `--target-percent 95`, in this order:

| | D | 0.4.0 | E |
|---|---|---|---|
| **To 90%** | **80 s** | **49 s** | **55 s** |
| The limit for these messages | 24 s | 21 s | 24 s |
| Messages per trustline until 90%; probes in the whole run | 26.9; 2.5 | 23.5; 2.3 | 25.9; 2.5 |
| Connecting | 104 s | 71 s | 93 s |
| Planning, with later batches: half of the machines, 90%, the last | 70, 74, 83 s | | 58, 62, 68 s |
| Walks | 86, 88, 89 s | | 71, 71, 72 s |
| Lifts | 70, 74, 78 s | | 49, 52, 56 s |
| Cores until 90%: idle; disk; hypervisor; nodes; harness | 46; 2; 12; 11; 2% | | 40; 2; 14; 15; 2% |
| The last machine of the planning | A hub with 2,001 trustlines, 9% idle | | A hub with 3,334 trustlines |
| Aborted lifts | 139 | 90 | 475 |

P1 to P5 held in all three. **The storm is gone, but most of the loss remains.** Probes fell from 5.2 and 6.7 per trustline, in longer runs, to 2.5, and the mean time only from 79 to 67 s, which is within
the spread of the runs. From 30 to 50 s, run D sent 15,000 messages of walks a second and its median machine was 62% idle. Both runs had four or five batches, and the simulated
ones at most one. So I suspect that links which come up late at slow machines make the period grow, until small amounts wait and walks pause. That was wrong: [few fast walks](walk-population.md) has the cause.

## What stood in the way then

1. **This build takes 55 to 80 s where 0.4.0 takes 45 to 49 s.** On one machine the two are equal.
2. Both mostly wait. Without idle time, their messages would take 21 to 24 s.
3. Below that, only fewer messages help. A message costs about twice as much in the tunnel as in the engine, so the engine's CPU time matters little here.
4. Connecting takes 1.4 to 2.4 times as long as in 0.4.0. In runs A and B the rest belonged to the machine of a hub with 2,501 trustlines.
5. The slowest 1% of the invoices spend 223 of their 490 ms at the peer. The target for that percentile is 100 ms.

## With unpaced walks

The simulator reproduces the plateau once its hypervisors steal time in bursts, and walks that no longer wait remove it there. But its model of that theft is
fitted to these runs, and one machine has neither the theft nor the tunnel. So only the same 100 machines can say whether the plateau is gone, and what bounds
the run then. The answer decides whether walks or the number of messages get the next work.

The plateau is gone: see runs F and G below. Deferred settlements came after them, and delay a lift's end by up to 1.25 s to save frames. On one machine that
gained no time. Do they gain or cost where packets are the bound, and what is the ratio to 0.4.0 on equal machines? That needs those 100 machines once more.

F and G ran on one set of 100 machines, with unpaced walks only. The others ran on a second set, in this order, with commit 37f0dd97 and fat LTO. All have the
workload above and `--target-percent 92`, except G, which adds 150 invoices a second for 60 s. P1 to P4 held in all, and P5 in all but G, which ended before it was due.

| | F | G | H | 0.4.0 | I | 0.4.0 | J |
|---|---|---|---|---|---|---|---|
| **To 90% (s)** | **29.7** | About 39 | **34.1** | **42.3** | **31.1** | **61.1** | **30.3** |
| Messages per trustline until then | 23.9 | | 23.7 | 23.4 | 21.9 | 24.0 | 24.7 |
| The limit for them, at 330,000 a second (s) | 22 | | 22 | 21 | 20 | 22 | 22 |
| Planning: half of the machines, 90%, the last (s) | 28, 29, 31 | 54, 55, 57 | 29, 29, 34 | | 25, 26, 31 | | 27, 27, 30 |
| Walks | 30, 31, 33 | 57, 58, 59 | 35, 35, 37 | | 32, 33, 34 | | 31, 31, 33 |
| Lifts | 26, 27, 28 | 41, 43, 46 | 30, 31, 33 | | 26, 28, 28 | | 26, 28, 28 |
| An invoice: the median, the slowest 1% (ms) | | 36, 238 | | | | | |
| Cores (%): user code; kernel and interrupts | 14; 39 | 14; 38 | 11; 34 | | 12; 34 | | 13; 37 |
| Idle; disk; hypervisor | 31; 3; 12 | 30; 3; 13 | 45; 3; 7 | | 41; 3; 11 | | 38; 3; 10 |
| Aborted lifts | 913 | 187 | 553 | 357 | 535 | 129 | 736 |
| Connecting (s) | 90 | 102 | 67 | 46 | 59 | 51 | 67 |

The last machines of planning and walks are those of the largest hubs. The machine of the largest one is only 16 to 18% idle, and the slowest ordinary ones, which lose
about half of their time to the hypervisor, 9 to 18%. The median machine waits for them. Deferred settlements cut the acknowledgements from 1.5 to 1.0 per trustline, and gained no
time that these runs can show.

### 4,000 processes on one machine

Commit 8824c36f with thin LTO, and 0.4.0, three runs each, alternately, on a quiet VM with 32 cores. The CPU time is that of all cores, from `/proc/stat`, between the switch and 99%.
The report's own figure has only the nodes, but runs on for some seconds after the target.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| To 90% (s) | 13.6, 13.5, 14.9 | 12.7, 14.3, 13.7 | 6 |
| CPU time per trustline until 99% (ms) | 14.0, 12.8, 15.4 | 9.1, 9.4, 9.7 | 8 |
| The report's figure (ms) | 15.6, 14.6, 16.7 | 10.7, 11.1, 11.0 | |
| Frames per trustline | 62, 65, 60 | 48, 49, 47 | |
| Commits, in thousands | 251, 243, 262 | 339, 332, 338 | |
| Cores until 90%: idle; waiting for the disk (%) | | 32 to 36; 17 to 19 | |

Starting and connecting takes 33 s against 23. With 400 nodes, a node makes 33 commits and sends 71 frames meanwhile, against 24 and 51, and uses 30% more CPU time. The new
messages are those of the recovery record, and the profile has no other peak.

## What the commits of 4,000 processes carry

All runs here are `hubs --firms 4000 --backlog-per-firm 10 --seed 9401` until 99% on quiet VMs with 32 cores, **one run each**. The disks of those VMs pass 55,000 to 75,000 write
requests a second, and equal runs differ by about 1 s. A temporary trace recorded what made each commit due. At 9f61b21f without LTO, in thousands:

| The commit is due for | Set-up | Until 90% | Until 99% | It must be durable before |
|---|---|---|---|---|
| A `reserve` entry | | 91 | 173 | Its signed head leaves, or the next reservation is proposed |
| A verdict | | 47 | 92 | The signal. See [commits.md](commits.md) |
| Only `settle` entries | | 16 | 32 | Their signed head leaves, which nothing waits for |
| A holder's segment; its owner's stamp or locator | 76; 34 | 11; 4 | 11; 4 | The answer; the segment |
| The switch itself | | 4 | 4 | The answer |
| A poll of the status | 4 | 4 | 8 | The answer |
| Documents, the outbox and new trustlines | 112 | | | The answer |
| All; lift hops | 227 | 178; 66 | 327; 122 | |

So a hop takes 2.7 commits. Against 0.4.0, the switch adds 19,000 and the polls at most 8,000. I infer that the rest is sharing: few fast walks need about a tenth fewer hops, but keep fewer lifts open.
With 2,000 simulated firms, commits rose from 130,000 to 162,000 as the disk's delay ended more walks, while the hops fell from 77,000 to 55,000 and the time to 90% stayed at 10.0 to 10.5 s.

**A commit is three requests** on this ext4 without a journal: the block, the flush, and presumably the inode, whose modification time each write changes. About ten flushes merge.

**The first 6 s were mostly lost.** The switch takes seven syncs a node: the ledger, the new `decisions.jsonl` and its directory, a stamp, and three holders. Syncs then took 39 ms.
The pacer remembered that at 15% less for each sample, and its longest pause allowed two or three samples a second. So the disk was far from full between 2 and 6 s, when the score was 17%.

| Change | Gain | Kept |
|---|---|---|
| `settle` entries wait for 20 write pauses, up to 1 s | Their commits fall from 33,000 to 10,000, but others take part of that. Simulated by itself: 10.5 → 9.5 s to 90%, and 164 → 125 s on a disk with 0.5 syncs a second for each firm | Yes |
| Any fast sync cuts the remembered delay to 4 ms | 13% instead of 4% after 4 s, on a disturbed VM. But simulated invoices had a p99 of 137 and 70 ms instead of 90 and 35 | No |
| Only a delay that was measured without an open lift is forgotten at once | That p99 stays at 87 and 34 ms. With the other kept rows, 23% after 4 s and 55% after 6 s. Not timed by itself | Yes |
| `decisions.jsonl` exists from the start | One sync less. The switch's syncs took 7 to 21 ms instead of 39 to 58; no gain in time by itself | Yes |
| On a busy disk, a changed setting waits up to 1 s for others | The set-up has 201,000 to 208,000 commits instead of 223,000 to 230,000 | Yes |
| `holders.json` without a sync of its directory | Not measured by itself. A power loss could lose the first copy for good | No |
| A poll waits for the paced write | Its own commits fall from 8,000 to 1,000, with no gain in time. Reads would wait for up to 1 s | No |
| Shorter pauses at nodes with many lifts, longer ones elsewhere, and fewer ended walks | 11.2 s either way; 4% fewer commits for 6% more hops | No |
| A fifth of the longest pause; a pause for a lone lift; a WAL of 256 KiB | None in runs that other changes or the VM's host disturbed | No |

### The bounds

Each row breaks a promise or a documented guarantee, and was built only to be measured. The last two have thin LTO and the kept changes, whose own run took 11.6 s, 18.7 s and 9.2 ms.

| Without | To 90% (s) | To 99% (s) | CPU a trustline (ms) |
|---|---|---|---|
| Nothing (9f61b21f) | 12.6 | 20.7 | 9.5 |
| The switch's copy and upload | 10.5 | 16.8 | 8.6 |
| Those, and any sync of the lift log | 5.7 | 9.1 | 6.0 |
| The inode's write: `sync_file_range`, and a flush through an unchanged file | 7.9 | 13.7 | 8.0 |
| The sync of a commit verdict before its signal | 8.9 | 14.5 | 7.9 |

**So 6 s needs a disk that costs nothing.** With this one, 66,000 hops at 2.5 commits and the switch's 28,000 syncs are 9 s at 21,000 a second. The fourth row relies on
ext4's internals, and a file system with a journal should not write that inode anyway. The fifth is the next gain. It is unsafe at the initiator, at its neighbours and before a
follower's consent, so a safe form gains less and needs a second signal on half of the edges. That was not built.

### The result

Release builds of 0.4.0 and 74aaa293, alternately, with the fresh seed 9601. P1 to P4 held in all. This VM's disk was the fastest, at 60,000 to 80,000 requests a second, which favours the newer build.

| | 0.4.0 | 74aaa293 | Target |
|---|---|---|---|
| To 90% (s) | 13.1, 13.5, 12.5 | 9.8, 9.1, 10.3 | 6 |
| To 99% (s) | 21.5, 23.1, 20.5 | 15.6, 16.0, 16.7 | |
| CPU time per trustline until 99% (ms) | 13.6, 14.4, 13.8 | 7.7, 7.9, 8.1 | 8 |
| Commits, in thousands | 278, 267, 258 | 345, 360, 343 | |
| Starting and connecting (s) | 21.9, 17.8, 18.4 | 32.5, 23.9, 26.9 | |

The first baseline, 711abf9, had 12% after 30 s in one run with seed 9401, with 529 committed and 37,832 aborted lifts. On that VM, 8d2329b4 reached 90% after 11.6 s.

The set-up still has 85,000 commits of the recovery record, or 4 s of this disk. Each learned address must reach three holders within a second.

### A hub that verifies ahead

The engine used to verify a turn's signatures with its worker, and then handle the frames. Now the worker verifies from the last frame on, while the engine handles the first ones.
`hub_benchmark` with 12,000 trustlines and 150 invoices a second, release builds on a quiet VM, alternately:

| | Fork and join | Ahead |
|---|---|---|
| Lifts a second | 1,488, 1,382, 1,396 | 1,597, 1,567, 1,495 |
| Invoice p99 (ms) | 55, 51, 68 | 59, 55, 47 |

With 19,000 trustlines, 74aaa293 passes 1,377, 1,406 and 1,450 lifts a second, with a p99 of 61, 83 and 67 ms. It is synced 5.2 s after a kill, and has at most 254 MB.
Signing on the storage thread was not built, and the effect on large batches of invoices was not measured.

## What stands in the way

1. **On one machine, the shared disk.** Its syncs until 90% take 9 s, and the run takes 5.7 s [without them](#the-bounds).
2. **On 100 machines, the messages.** The runs take 1.4 to 1.6 times their limit. Over half of the messages are the planner's and the switch's, and
   [no cheaper first plan](planner-cost.md) was found. Nothing is lifted in the first 8 s, and two thirds by 16 s.
3. The slowest 1% of the invoices spend 202 of their 386 ms at the peer. The target for that percentile is 100 ms.
