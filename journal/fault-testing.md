# Fault testing

The problem: the node holds real money, and several lift rules matter once in a million random runs of a model. Tests on
real processes take seconds per fault and do not replay. All timings here are from a 32-core machine that eight other
builds and experiments were using, at load averages of 25 to 700.

## Ledger version 7 on real processes

A model that wrote none of this code recorded what clients sent and got back, and replayed each log with its own arithmetic. It
used the API, the commands and the files of a data directory. Dev builds ran on three shared cores, at load averages of 40 to 100.

| Promise | Check |
|---|---|
| P1 | Equal logs. A `saved` document is in them once, a refused or withdrawn one is not, and a `queued` one is saved or listed as refused. Each shown head and the feed match the log |
| P2 | After every entry, no exposure rises beyond its limit, counting cancels and restores. A restore stays within an upper bound of the provisional amount before its cut-off |
| P3, P4 | A committed lift is one loop with one amount, and cancels more edges than it restores. No unlocked lift commits. Reservations end within 33 s of the healing |
| P5 | 90% of the remaining circulation is cancelled within 600 s |
| A set-off is final | No remainder rises. After the last cut-off nothing is provisional, and the remainders add up to the balance |
| One failure on 12 hops | The other edges are settled or unlocked within 10 s |
| Recovery | A node resumes without a person, with its saved invoices, outbox, blocks, write-offs, withdrawals and clearing switch |

The checker detects each of ten corruptions of a record. It does not model which invoice a credit pays, holds' amounts or imports.

| Run | Size | Result |
|---|---|---|
| Every typed document under 19 kinds of faults, 8 to 40 firms | 10 runs, one without faults: 144,566 answers, 553 faults, 1,740 committed lifts, 759 of them with restores | No broken promise. One node stopped cleanly while it was paused, at the moment its shell ended; we take that for a SIGHUP |
| A fault in a lift of 12 hops, for 30 s | 16 trials | All edges or none; the others free after at most 8.6 s |
| The same with two restores, which documents, limits and the cut-off meet | 17 trials | No wrong amount. One edge stayed locked, below |
| Two or three failures for six days | 8 trials | No split |
| 8 kinds of loss, with holders that are up, away, rolled back or empty | 64 cases | 62 passed. The other two admitted a blocked key while all holders were off |
| Upgrade from 0.4.0, one node at a time, with power losses during migrations | 3 runs of 8 nodes; 3 upgrades inside a lift | No document lost or stalled. One feed cursor expired, probably by a power loss while the books were rebuilt |
| The scripts of earlier bugs, without imports | 88 | 84 pass, some after changes for encrypted backups, new tokens and the deleted waits. Four expect final lifts, a dispute that waits, or no question after a lost ledger |

The random runs found nothing. Every find came from asking what 0.4.0's side files had kept when `ledger.sqlite*` was lost:

| Find | Outcome |
|---|---|
| A withdrawn invoice was saved after an old ledger, since its only holder had been off | Fixed by [`decisions.jsonl`](one-database.md#the-files-that-remain) |
| The same after the restore of a backup | Fixed: a document that no record covers waits for the owner |
| A blocked key got an invoice saved after an old ledger with absent holders, or an empty one beside partners on 0.4.0 | Fixed by `decisions.jsonl`. It remains for an old copy of the whole directory whose holders are all off |
| A node that listens behind NAT never came back from an empty ledger, and others answered 503 until a peer dialed | Fixed: every node writes `holders.json`, which lists the partners if there has never been a holder |
| A restart ended the report that both ends had lost entries | Fixed: it lasts 30 days |

These remained; [6202](bugs/6202.md) and [6203](bugs/6203.md) have since fixed the jump and the cursor:

- After a lost ledger, a node saves nothing while two of its three holders are off, and one without a holder waits for `clearing on`.
- Refusals are lost with the ledger. The clients had read all 536 of those in the feed before.
- If all clocks jump by 19 hours just after a node of an open lift fails, one edge between running nodes can stay locked until it
  returns: 6 of 10 trials, and 0 of 5 without the jump. We take the jump for a pause of every node, which is more than one failure.
  The likely cause is that a recovered lift only passes unlocks on.

## Hosting, logins and invitations on real processes

A model that wrote none of this code followed the docs with dev builds on loopback, at load averages near 100. Its clients repeated each
unanswered invoice, and it compared their record with both logs and with each firm's net position.

| Promise | Run | Result |
|---|---|---|
| No invoice is lost or doubled | A loop of three hosted firms and a single node, on two hosts. 184 kills and pauses of the command, host or firm around `add`, `backup`, `upgrade`, `export` and `import`, 83 of them before the command had ended; 51 moves | Each of 3,709 acknowledged invoices is in both logs once. Net positions match, and the loop clears |
| Upgrade | A loop of four, one node at a time, twice each from 0.4.0 and 15a433ea | The same for 3,916 invoices. Mixed trustlines save invoices, and clear only once both ends are upgraded |
| The old host has no access | Old tokens, sessions, passwords, invitations and phrase; an export that is outdated, or imported twice | All refused. Only the approved copy saves. An outdated export starts as restored |
| Logins | Each kind of secret at another firm; every `GET` as read-only; revocations before a kill and a restore | No access, and no secret in a response |
| Isolation | A neighbour that is paused, flooded with sign-ins, out of file size or memory, or has damaged settings | Every invoice is saved, within 0.34 s |
| Invitations | Raced, repeated, crossed, revoked and killed, also with 0.4.0 at either end; open, waiting, used and revoked ones from both earlier builds | One trustline each. A node of 0.4.0 still changes its own limits by a second invitation |

It found [6601](bugs/6601.md) and [6602](bugs/6602.md), and two limits that the docs lacked:

- A moved firm cannot reach a partner that has no open port or has moved too, until that one runs `sinbrook dial`.
- A host restarts a copy that has exited as a duplicate. With a backup imported beside its original, the two swapped at each of four
  restarts. No saved invoice was lost, and four queued ones were listed as refused. Leaving the loser stopped would keep an original
  down after the copy has gone, so that is unchanged.

Not run: power losses, a full disk, ACME, the page, and a `host upgrade` that converts a ledger, since no earlier build can be hosted.

## The checker

It has two stages because no host of a large test network has every log. The first reduces one end's log, together with
that firm's client records, to a head, a balance and one item per reservation. The other option was to ship invoice
fingerprints to the second stage; that makes the summary grow with the invoices, and the client of an invoice is on its
issuer's host anyway.

P2 with lowered limits needed a rule without the node's own notion of "blocked": *an exposure may rise only to within the
limit*. That one comparison after every entry covers limits that follow the balance down, and reservations of the opposite
direction.

### Logs with imports

A second model of windows, caps, pending credits and posted days would have repeated about 1,500 lines of the ledger, and changed with each of its rules. Bounds
without the items lose all precision at the first bilateral set-off, whose amount is in no entry. So the checker verifies a certificate: the ledger says which invoice each
amount pays, and the checker keeps its own remainders, credits and set-offs, applies each statement itself, and must reach the ledger's balance, claims and provisional amount
after every entry. It does not check windows, holds or the choice of invoices in such a log. Three changes of the ledger's statement rule (no excess as credit, `<` for the
posted day, one set-off too few) were each detected within the first two random logs.

## The simulator

Hosts share no state, and a packet takes at least the link delay, so windows of that length run in parallel. Events are
ordered by (time, source firm, its counter), and each host has its own random numbers, so the result does not depend on the
threads. Outages are stored at the receiving end of each link, which keeps even the fault schedule out of shared state.

| Measured | Result |
|---|---|
| 4,000 firms, hubs, first search design, 4 threads | 66 million frames in 309 s, 13 µs of CPU each |
| Share of the simulator's own queues in that profile | about 16%; most of the rest is the node, mostly first touches of cold memory |
| Transparent huge pages through `GLIBC_TUNABLES`, one pair of runs | 641 → 564 s of CPU, the same wall time; not adopted |
| 4,000 firms, 14 simulated seconds, 6 threads: mimalloc in place of glibc, three alternating pairs | 70.9, 70.1, 70.0 → 39.8, 33.2, 34.1 s of CPU; 26.3, 25.5, 27.9 → 14.5, 13.8, 12.6 s of wall time; not adopted |
| The same: each shard pinned to a thread, without and with stealing, three runs each | 49 to 55 s and 50 to 64 s of CPU, against 51 to 57 s; no gain |
| 8,000 firms: visiting every host for each sample | 0.64% of the CPU, all on one thread; replaced by running totals |

The threads free each other's memory, and queue for glibc's arena locks. But the allocator belongs to the whole binary, and
nodes should keep glibc's. An allocator that switches at run time worked, and cost a node 0.06 MB, but would have been the only
unsafe code in a program that holds money. `LD_PRELOAD=libmimalloc.so.2 sinbrook simulate` has the same effect.

The time is proportional to the frames that the protocol sends, and most of them came after 99% was cancelled. Wrong
guess: that the event queue would dominate. The first version also gave every node a core of its own, and so showed
nothing of the congestion collapse on real hosts with 400 nodes. With shared cores it collapses too (22% cancelled after 60 s).

## The campaign

Faults at random times nearly always miss, because a lift lasts about 100 ms. The first version struck at a random time after a
lift had started, and 10,000 seeds gave 38 split firms. Striking half of the waves at the first commit verdict, often with no
spread, gave 134. A seed takes about 15 ms of CPU.

### Bugs that it and the directed tests found

| Found by | Bug | Fix |
|---|---|---|
| 1 seed in 30,000 | After a pause, a queued `Synced` frame evaluated the overdue lift and cleared its timer before the monitor saw that it was late. The node claimed a punctual abort, and its reachable neighbour was split | Detect the pause before every evaluation |
| 2 seeds in 30,000 | A reachable node whose sampled peers were all down took itself for isolated, and lost to their late commits | Graded verdicts, below |
| About 200 seeds in 4,000, once clocks could stand still | After a paused virtual machine, an idle connection kept its old lowest transit times. Every lift over it was refused and retried forever | A negative round trip ends the connection |
| 1 seed in 20,000 | A node restarted between seeing its aborted edge and catching up on the committed one, and never reported the split | Keep such records for 30 days |
| 500 ms round trip | No loop of 12 or more hops came back before the reveal deadline, or before its claims expired | The initiator extends the deadlines by its own round trip |
| False levels | One neighbour's level of 1,000,000 stopped an honest loop beside it | In the planner |
| Common power losses, 2 seeds in 20,000 | A restarted node took a lift's start from a neighbour whose clock had stepped ahead, found the deadline passed, and aborted within seconds | The deadline of an inherited lift counts only after 120 s of this run |
| 400 ms round trips, about 1 seed in 5,000 | Some links took clocks that may be equal as equal, and others did not. The errors added up to over 0.5 s, so the initiator refused its own reservation at every retry | After such a refusal, an initiator has all links use midpoints |
| Ten real machines, two of them away for 240 s | One timer of a reachable node was 208 ms late on a saturated machine, so it counted as away and lost to a late commit | Short gaps, below |
| 1 seed in 100,000 | An initiator that had been frozen with its clocks revealed 30 s after the abort. Its neighbour had lost its disk, took the start from that clock, and committed | An inherited lift accepts no Reveal |
| 1 seed in 100,000, not silent after 600 s | A node answers a probe with a dead end that it only remembers, and the receiver remembers that anew. On a lone loop, one such entry circled forever, and the loop was never found | A search with the lowest floor ignored remembered dead ends. They have since been removed altogether |
| 1 seed in 100,000, P5 at 70% | A node suspended 9.73 of excess because of a lift 3 s earlier, so the others lifted an unfinished plan. Wrong guess: a race with the first heartbeat | A small network suspends nothing while it plans. Seeds below the optimum fell from 68 to 5, and below 95% from 9 to 0. A later seed (89.6%) showed the same in a lift window, which now counts too |
| Reading, for the fuzzer | A 4 MiB frame of one-byte messages decoded to hundreds of megabytes, and each repeated `Fetch` queued another batch | At most 2,048 messages; no entry is fetched twice |

Mutated frames found no panic. Raw random bytes hardly ever decode, so the fuzzer replaces one variable-length integer
of a real frame by a boundary value, and signs the entries anew so that they reach validation.

### Runs of 100,000 seeds

Each row adds to the one above. Any change of the protocol moves the lifts of a seed, so a failure that disappears is not
thereby fixed.

| Source | Failed seeds | Split firms without a fault of their own |
|---|---|---|
| Paced transactions | 3 P5, 1 release, 1 split within 120 s | 4 |
| No Reveal for inherited lifts | 4 P5, 1 release | 4 |
| Small networks wait for stable labels; one slow sync is no overload | 1 P5, 1 silence | 5 |
| Gaps need over 3/4 of the sample; overloaded hubs are avoided | 1 P5, 1 silence | 2 |
| [Committed nodes ping too](#outages-at-both-ends) | The same two | 2 |
| Waiting for the downstream trustline; the two fixes in loop detection | None | 1 |
| Searches are paced by the load on their paths | 1 P5, 1 silence | 1 |
| Midpoints first on slow links; no dead end is remembered; no suspension in a lift window | None | 1 |

The late release took 10.006 s on 10 hops. A node restarted just before its neighbour would have given up on it, answered pings,
and then waited its own 2 s for a downstream neighbour that it did not know. Any fix must give that node less than 2 s, and so gives a
lying Cancel more to work with. Its 2 s now count from the reveal deadline at the latest, which affects only a node that has just
restarted without a record of its downstream edge. On links of 200 ms, the last small loops take 10 to 50 s each.

### Checks that were wrong

- P5 took its starting balances before every invoice was at both ends, twice: after a fixed wait, and then after `queued`
  answers. Scores of −800% gave it away. It now waits for equal heads.
- The soak compared the messages of one fixed minute. Once planning was deferred during invoicing, that gave 11 to 79 per
  invoice with no trend over run lengths of 2 minutes to 12 hours. Counted until silence, it gives 95 to 153, under the same bound.
- A partition of several firms was counted as one failure. It cuts a loop twice, so it is several.
- The 10 s release failed in 4 of 30,000 seeds (10.1 to 10.9 s), all with one disk that took 1.8 to 2.7 s per sync. Such
  a node answers pings in time, so its neighbour must wait. Counting slow answers as silence only moves the threshold, and
  widens limit 1. The bound for that fault is now 10 s plus two syncs, and the docs say that such a node has not failed.

### Graded verdicts

With two kinds of abort, a node that hears from none of its peers must give way to every commit, since it may be the one that
is cut off. But a neighbour that was paused or down *knows* that it was away. Commits now say so, and lose to a node that kept
running. The same 30,000 seeds, with the pause fix in the second column too:

| Split firms | Before | After |
|---|---|---|
| Reachable throughout (failed seeds) | 3 | 0 |
| Away only before 120 s | 9 | 1 |
| Away after 120 s | 337 | 473 |

The cost is more splits at nodes that were away: two late commits used to overrule the abort between them, which healed the
lift by chance. Letting a late commit yield to *every* abort would add more of those and protect nobody else.

### Short gaps

The simulator's nodes never stalled unless they were told to, and the campaign excuses a split at any node with a fault of its
own. So only real machines showed that a stall is normal there, and that a node was exposed to it for as long as its neighbour
stayed away. The `outages` tests reproduce it. Three changes:

- A pause under 2 s no longer makes a commit late or an abort plain. That covers the case that was seen, a *paused* neighbour.
- A node fixes the kind of its abort at its deadline, and stops pinging its sample there.
- A *cut-off* neighbour's commit is timely, and beats every abort but a punctual one. So a short gap now forfeits punctuality
  only if the upstream neighbour has committed, or the downstream one answers and has no verdict. Counting short gaps only
  near the cutoff and the deadline would merely have halved the exposure.

The same real run afterwards: 2 splits, both at unreachable nodes. A repeat in full lift traffic had 164, two of them at
reachable firms with about half of their peers on the two failed machines. A gap then needed only a majority of the sample to be
silent, and now needs over 3/4. That costs no pings, unlike a larger sample. In return, a node that is cut off together with a
quarter to a half of its sample no longer notices. The real run was not repeated after this change.

### Outages at both ends

That rule still split a running node in 3 of 68 double failures on real processes, and 14 firms in 100,000 seeds that had no
fault after 120 s. The traces of those 14 gave three causes:

| Cases | Cause |
|---|---|
| 9 | The neighbour was cut off or frozen, but its commit counted as timely, because committed nodes checked only for their own pauses. It beat every abort that a stall, an earlier restart or silent peers had made unconfirmed |
| 4 | The node had lost its disk, and with it an edge that was committed, whose other end was away |
| 1 | The node had restarted early, and a slow disk delayed its neighbour's commit past the deadline |

The three real cases have the first cause: each had a neighbour that was cut off after its commit. We had dismissed pings by
committed nodes, since an isolated committer beside a node with dead peers looks exactly like the reverse. It does, but the
two are not equally likely. The two failures beside an aborting node are also the two that stop both commit waves. A
committing node between two failures needs a third failure, or a reveal that reached only one side. So a tie goes to the abort.

With that evidence at both ends, an unconfirmed abort beats an absent committer, and three things followed. The special rule for
short gaps could go. A gap could return to half of the sample, which undoes the widening of limit 2. And an outage could take
10 s instead of 2, so that stalls no longer count as one. A freeze leaves no evidence, so after a new connection a commit is
late until its node has seen the window start.

The campaign excuses any fault after 120 s, so a temporary change sorted the split firms by their own worst fault between 120 s
and their deadline. Each column adds to the one before; the last also has the two fixes in loop detection, which move the lifts.

| Split firms in 100,000 seeds | Before | Evidence at both ends | Restarted nodes wait for downstream | All nodes wait | With loop detection fixes |
|---|---|---|---|---|---|
| Away for 10 s or more | 1,519 | 1,547 | 1,512 | 1,408 | 1,412 |
| On the smaller side of a partition | 160 | 182 | 172 | 147 | 141 |
| On the larger side | 101 | 90 | 84 | 74 | 74 |
| A cut link or a slow disk | 36 | 42 | 38 | 30 | 31 |
| Away for under 10 s | 4 | 2 | 2 | 2 | 2 |
| A fault only after its deadline | 14 | 13 | 14 | 12 | 12 |
| A fault only before 120 s | 12 | 8 | 6 | 6 | 7 |
| No fault | 2 | 2 | 2 | 1 | 1 |

The campaign has few stalls and few firms with two peers, so it understates the gain. Two other runs have them:

| Run | Before | After |
|---|---|---|
| 50,000 seeds, with a pause or isolation of up to 4 s added for every firm near the deadlines: split firms that were away for under 10 s | 45 | 8 |
| Real processes under the independent check's harness, 32 rings of 8 with two failures of 160 to 170 s. In 16, the node between them also stalls for 3 s: networks with a split at a running node | 6, of 8 with a split | 0, of 10 |

*Waiting* means that a node which gets the commit from upstream too late does not abort until its downstream trustline has caught
up. That abort would certainly split someone, while downstream may hold a commit. It removes about a tenth of all splits, and holds
the upstream edge for as long as the downstream neighbour is away. Most of what remains in the last four rows is at nodes that lost
their disk, and so the evidence.

| Not built | Why not |
|---|---|
| Each end sends how long it was away, and from how many peers | Needs a new wire and log format. A frozen node would report no absence at all, and win |
| Punctual aborts for inherited lifts | Their start comes from clocks that may have stepped, so the window can be wrong. It would gain about 1 case in 100,000 seeds |
| The initiator aborts at once after node n − 1 has aborted at its deadline | Another rule, for a period of 2 s that 1 seed in 100,000 hit |

The run with added stalls also showed a weakness of the campaign, which is not fixed. It dates a settlement by its first arrival,
so it once took a legitimate split, whose first settlement both ends had lost, for one after a single fault.

### Offsets that add up

Midpoints everywhere fail under queueing, and equal clocks where possible fail on slow links. One link cannot tell the two
cases apart, since both show the same pair of lowest transit times. So the method has to change between retries.

| Option | Why not |
|---|---|
| Draw the method for each lift | Aborts half of the lifts on congested hosts |
| Use midpoints from the first link on that needed one | One host with a small offset switches whole congested loops |
| Let the initiator accept a larger difference | Needs two time bases in the rules that protect the money |

The lift id carries the initiator's choice, because a new field would have changed the log format. Before, some of the 60 seeds of
the directed test never cleared; now all do.

That was still slow, because each retry usually has another initiator, which begins with equal clocks again. Two seeds with round
trips of 400 ms spent 300 and 400 s on one loop, and missed the silence check. An initiator whose first link takes 200 ms or more now
begins with midpoints, and the directed test allows no aborted lift.

## Must a commit be synced before it is signalled?

Syncs limit a host with thousands of nodes. The proposal: signal a commit at once if it is reached before the reveal deadline,
since forgetting it equals having crashed just before it arrived. It does not, in two ways. `commit_wave` finds both when that
one sync is removed; 4,000 seeds of the campaign find neither, even with common power losses.

1. A follower's signal carries its consent. The sequencer settles with it, and both lose power. The follower is back within
   seconds and has forgotten; the sequencer is back after 5 minutes. The follower aborts its other edge at its deadline, and is
   split although it was reachable.
2. The initiator and node n − 1 commit, signal, crash and forget, while a slow link still holds the initiator's commit. Node 1
   polls, node n − 1 aborts, and then node 1 commits. That is a split within 10 s.

Withholding the consent until the sync, and always syncing at the initiator, would probably close both. It was not built:
[pacing the transactions](commits.md) saves syncs without changing a rule.

## Removing one rule

Each row is a temporary change of the source, before pacing and the `commit_wave` tests, with 4,000 seeds and the directed tests. P5 and silence failures that the
unchanged source had at the time are left out.

| Removed | Failed seeds | Failed directed tests |
|---|---|---|
| The commit that travels downstream | 83 (P3, single fault, release) | 6 |
| The forward cutoff | 0 | 2 |
| The reveal cutoff | 0 | 1 |
| Gaps: every abort is punctual | 10 (P3) | 2 |
| Punctuality: no abort is punctual | 1 (P3) | 4 |
| Late commits | 1 (P3) | 1 |
| Abort after Cancel and silence | 24 (release) | 4 |
| Poll | 19 (release) | 3 |
| Distrust of an inherited lift | 3 (split within 120 s) | 0 |
| Waiting for the upstream neighbour at the deadline | 0 | 0, then 1 |
| Catching up before Poll | 0 | 0, then 1 |
| The sync of a verdict | 0 | 0, then 1 |
| The follower's sync before it acknowledges | 1 (P1) | 1 |
| The sync before `queued` | 5 (P1) | 1 |
| Every wait for a sync in the effect queue | 1,104 (P1, P4, accusations, release) | 7 |
| Reservations in the limit check | 31 (P2) | 1 |
| Holds in the liftable amount | 2,020 (P2) | 0 |

Three removals survived everything at first, and got the directed tests marked "then". From the row for the sync of a verdict we
guessed that it might be a sync to save. That was wrong, as the section above shows: the faults had struck one node each.

## The two limits

**A false Cancel.** [Unlocking](unlocked-reservations.md) has since closed this. At the time, we found no way to close it while the other edges are released within 10 s. When node X is away, the
arcs on its two sides can reach each other only through the dishonest node, and each must settle for good without X. So they can be told
different things, and one of X and its neighbours pays.

- A second hash lock, whose secret a Cancel must show, proves the lie once both secrets meet at X. But both arcs have settled
  by then. Moving the loss back to the dishonest node needs a second lift over debt that may be gone.
- Dropping the rule closes the limit, and lets one paused node hold the whole loop for over two minutes.
- A relay can tell the same lie as an initiator, by sending Cancel after it has forwarded the reservation.

A test shows the limit exactly: a pause of 1.8 s loses nothing, and one of 3 s loses the lift's amount at that node only.

**An unnoticed partition.** The two sides of a partition have the same view: their own peers answer and the other side does
not. No rule can tell which side is "unreachable". What can be known is a node's own pause or restart, and the graded verdicts
use all of that, and [how many peers answered](#outages-at-both-ends).

Not built: aborting an inherited lift early once *all* trustlines have caught up without its reservation. It would free the
first edge sooner when the initiator and node 1 lose power together, which now takes until the deadline. It is unsafe for a node
that has only its key, or a disk from before a trustline was opened, because that node does not know when it has all of its
trustlines. The same holds when the initiator and the node at the front of the reservations both restart, which takes about 133 s:
neither can tell "I did not forward or reveal" from "I lost the record of it", and an abort could split a lift within the 120 s.

## Intermittent tests

Each suite ran repeatedly, with several copies sharing two cores. *Slow syncs* are a preloaded library that delays each sync by
up to 40 ms, and one in 50 by 400 ms.

| Suite | Runs | Copies on two cores | Failures |
|---|---|---|---|
| Real processes | 70, and 8 with slow syncs | 4 to 12 | 0 |
| Unit tests of the node | 40, and 4 with slow syncs | 4 | 0 |
| Unit tests of the protocol, and of the test network | 200 and 40 | 2 | 0 |
| Property tests with fresh seeds: frames, plan messages, allocation | 180,000, 300,000 and 3,840 cases | | 0 |
| Browser | 24, and 46 with slow syncs | 2 or 3 | 2, with slow syncs |

The browser test announced a payment as soon as the page's total showed a dispute as released. The invoice's row refreshes
independently, and a row that is still held opens the form without an amount. The test now waits for the row, and that failure did not recur in 40 runs.

In the other failure a node never answered, and its output was discarded. The test created three nodes before starting any, so two
could draw the same port, about once in 1,000 runs. That is only the likeliest cause; 960 single starts with slow syncs all worked.
Each node now has its own loopback address, and its errors are shown.

Some process tests expect `saved`, which becomes `queued` if a machine stalls for 2 s. None of these runs did.
