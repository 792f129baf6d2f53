# The independent promise check

Each release is checked by a model that wrote none of its code. The [release check of 0.5.0](#release-050) comes first, then the earlier checks of
[0.3.0](#release-030), [format 3](#format-3), [format 2](#format-2) and [0.1.0](#release-010).

## Release 0.5.0

### Promises and method

[checks/promises](../checks/promises/README.md) was written by a model from the specification, the docs and the OpenAPI document. It read source only to explain
findings. One pass runs six networks of real processes, of 10 to 96 firms, behind proxies and a preloaded library for clocks and disks. In the scenario `accounts`, the
harness keeps each firm's true books and bank account: it books the exported set-offs, executes the payment files, and exports the open items from them.

The counts are those of five passes with 30 fresh seeds: two on `9f61b21f`, one on `ed5e2054`, and two on a build with the fixes of findings 1 to 3. They had 1,951 faults, of which
433 lost a disk, 781 met an open reservation and 236 met an import or a payment run; 12,993 committed lifts; and 506 simulated working days. The machine was shared, with
load averages of up to 196. The slowest reservation resolved 4.6 s after the reconnection, and the slowest 90% took 57 s.

| Promise | Check on the record | Observations | Violations |
|---|---|---|---|
| P1, saved | In both logs once, with its amount | 113,168 | 0 |
| P1, refused or queued | In no log; saved or listed as refused | 8,826 and 7,018 | 0 |
| P1, order | Both logs and both feeds are equal, and keep each shown head and balance | 661,912 and 72,882 | 0 |
| P2 | Each rise of an exposure is within the limit, and each cancel within the debt. Typed documents only | 236,343 | 0 |
| P3 | One outcome and one amount on a closed loop | 14,629 | 0 |
| P4, P5 | Resolved within 120 s; 90% of the maximum circulation within 600 s | 2,297 and 37 | 0 |
| Restores | Only of an amount whose cut-off has not passed | 9,215 | 0 |
| The cut-off | Both ends' notices are equal, and add up to the committed lifts | 14,139 | 1: finding 3 |
| Statements | The balance equals the true books less the committed lifts | 10,831 | 0 |
| Reported credits, payment runs | Transfers, credit notes and set-offs exceed no invoice, and no account after a last run of all bills | 493 and 5,594 | 0 |
| Payment files | The announced amounts, to the approved accounts | 1,010 | 0 |
| Exports, the directory connector | The booked rows equal the notices | 5,744 and 4,404 | 1 false alarm |
| Recovery | Decisions, queued documents and stored logs survive a lost disk, also at both ends | 305 | 0 |
| Hosted firms | All typed checks over the host's HTTPS port, and no firm accepts another's token | 534 | 0 |
| No crash | No panic and no exit | 731 | 1 false alarm |
| Reconnection | Synced, with empty outboxes and no owner's action, within 120 s | 2,275 | 4: findings 1, 2 twice and 4; 1 false alarm |

Each pass also applies 23 mutations to its own records, at least one for each promise, and fails unless each adds a violation of that promise. Three passes detected all 23. The other two
lacked the record of a stalled scenario, and said so.

### Findings

| | Trigger | Effect | Fix |
|---|---|---|---|
| 3 | As 1, and the holders' record has the log with the new key | Wrong answer: the trustline shows no block, but its notices list provisional amounts as final | `c973b81f` |
| 1 | A directory is rolled back to before its owner approved a partner's new key | The automatic block replaces the holders' approval, and the partner stays blocked | `c973b81f` |
| 2 | A rolled-back node queues an invoice before a holder answers, and restarts | It stays `waiting_for_owner`, although all holders have answered | `611bdc70` |
| 4 | A node with an old ledger is killed within 50 ms of its start | The same, with an empty outbox | `6761efc5` |

Each finding's own script passes on a build with its fix; no whole pass ran with that of 4. Two lesser findings: a payment run just after `recover` answered that the firm has no bank details.
`635ed13f` addresses that, and was not checked. With `books`, an announcement that still counts after the export has
its transfer can put a part of a provisional amount on account, although enough invoices are open; no money is lost ([9504](bugs/9504.md)).

### What was wrong in the harness

- The connector dates a move into `booked` by the file system's clock, which the library does not shift. It then imported exports that lacked the booked set-offs, and 45 balances differed.
- The books omitted set-offs on account, so their exports were false.
- A step of the clocks ends every connection, so an export just after it reaches no holder and is lost with the disk, as documented. The harness now repeats it. The repeat has the same rows in another order,
  which was the false alarm of the exports.
- Two nodes that were paused when the calling shell exited stopped with status 0, most probably by SIGHUP. Those are the other two false alarms. Each scenario now has its own session.

Not covered: dishonest nodes, outages of a week, two running copies, relays, invitations, the Tryton and Xero connectors, and the 10 s bound of unlocking. A separate run sent 60,000 invoices and two catch-ups
from empty disks through cut, delayed, fragmented, truncated and corrupted TLS connections, and both logs were equal.

### The last changes

Another model, which wrote none of them, read the last changes before the release and ran directed cases for about 20 minutes.

| Change | Finding | Reproduced on | Result |
|---|---|---|---|
| `6bf7744e`, interrupted runs | The run got its file although the owner had paid a bill by hand and imported that debit, or the supplier had excluded it | Real nodes | Fixed: it gets a file only if a new plan pays as much of each bill |
| The same | A repeat with its `request_id` started a second run, so a `max_amount` of 60 paid 120 | Real nodes | Fixed: 409 while the run is incomplete |
| The same | After a credit note on one of its bills, the run stays incomplete until it is cancelled | Real nodes | The manual says so |
| `a4a1be55`, overdue commits | A downstream neighbour that backdated its reservation made a timely commit overdue, so a firm that had only restarted lost the amount | The rules' fixture | Reverted in `5112b008`. `backdated_downstream_reservation_` guards it |
| The Xero connector | A late request can book a line twice | Real nodes and the fake | Open: [9301](bugs/9301.md) |
| The same | A bank receipt whose reference starts with that of a set-off stops the connector with an error. Its invoice stays clearable meanwhile | Real nodes and the fake | Open as [9503](bugs/9503.md). A filter by account would book old set-offs again after a change of the clearing account |
| `5bc5c3d2`, ledger version 10 | None. Of 58,400 random scripts of up to 6 steps, with repeats, 22 left more clearable than version 9, directly or after an upgrade. All had a statement and payables, and none left more of the invoice than its reports do | The ledger | |
| `6fc68ff7`, unlocked debt | None | Only read | |

The preview of a read-only login also finished an interrupted run, which is fixed. A finished run keeps its execution date, because the bank may already have that file.

Two checks had been relaxed:

- **The upgrade may raise the clearable amount by the opposite holds.** That hides no fault. 0.4.0 deducted a debtor's own holds from the net debt, and 0.5.0 deducts them
  from its invoices, so the right rise is the lower of the two sides' holds. The net debt bounds it by the own holds, and the check by the opposite ones. A separate check requires that each invoice keeps its held part.
- **Set-offs on account.** The sums of each account are still checked. That one goes on account beside open invoices is the product's lesser finding above, and the check no longer reports it. The skipped balances
  are a gap in coverage: the layout `xero` has no column for the account, and the harness skips a two-way trustline for good after its first such row. One directed case through the Xero connector,
  with a set-off on account and later invoices in both directions, had the exact balance on each of 15 days.

## Release 0.3.0

### Promises and method

A new driver and checker in Python, outside this repository, use only the command line, the HTTP API, signals, files, loopback proxies and a
preloaded library. One pass runs 65 networks of real nodes and two controls on 10 cores, in under 11 minutes. Clients post invoices, batches, repeats,
conflicting repeats, credit notes, announcements, payments, releases and limit changes, and keep reading heads and logs. Most faults first wait for a
reservation. The library replaces each sync by a delay of 2 to 35 ms, and keeps an undo log of the ledger's unsynced writes for power losses.

| Promise | Check on the record |
|---|---|
| P1 | Both logs are equal. A saved document is in them once, with its amount; a refused or unsent one is not. Nothing is saved while the peer is down. Each shown head, balance and log is a prefix, and no listed log shrinks. A queued document is saved or listed as refused, unless its issuer lost its disk |
| P2 | No exposure rises beyond the limit, for any outcome of the reservations. A reservation covers only debt that is neither reserved nor announced |
| P3 | Each lift commits one amount on one closed loop, or nowhere, and no node lists a split |
| P4 | No lift stays open for 30 s + 0.2 s a hop without a fault at one of its nodes. On 12 hops with one fault, the other edges are free within 10 s |
| P5 | Within 600 s of the last document, 90% of the maximum circulation at that moment, by NetworkX. The driver waits for all 600 s unless under 0.5% is left |
| Keys | A blocked key saves nothing that it sent after the block. Each replacement is in each log once, and an earlier backup then saves nothing |
| Versions | `other_version` lists exactly the mixed trustlines |
| Operation | SIGTERM exits with 0, no node exits by itself or logs a panic or a protocol violation, and every trustline reconnects |

### Results

These are the networks of `d400a2c`, with seeds that no earlier pass used. They have 12 nodes unless the row says otherwise, and all pass.

| Case | Networks | Faults | Lifts open at a fault | Lowest score | Latest 90% |
|---|---|---|---|---|---|
| SIGKILL, SIGTERM, SIGSTOP | 2 | 58 | 54 | 100% | 27 s |
| Empty and old ledgers, restores, only the key | 2 | 59 | 53 | 100% | 28 s |
| Power loss of one node or all, with 109,943 writes undone | 2 | 65 | 70 | 100% | 20 s |
| Cut, one-way, reset, delayed and slow (2,000 bytes a second) links | 2 | 69 | 49 | 100% | 17 s |
| All of those, on 40 nodes | 1 | 48 | 3 | 100% | 45 s |
| 14 blocks and 11 key replacements, beside other faults | 2 | 54 | 66 | 100% | 25 s |
| Ten nodes behind two relays | 1 | 43 | 15 | 100% | 9 s |
| A bare ring with one fault at a time | 3 | 32 | 20 | 100% | 21 s |
| A loop of 8 with two to four faults at a time | 6 | 235 | 68 | 99.0% | 11 s |
| Half of the nodes away for 130 to 200 s | 2 | 14 | 0 | 100% | 12 s |
| A burst of 5 to 20 s with up to four faults | 30 | 60 | 0 | 99.96% | 31 s |
| Steady trade on 12 and 100 nodes, then a tenth stay down; P5 among the others | 3 | 45 | 0 | 100% | 124 s |
| 320 nodes and 1,280 trustlines, with 20 blocks and 6 key replacements | 1 | 195 | 97 | 99.6% | 51 s |
| Upgrade from `827700f` by the changelog's steps | 1 | 32 | 22 | 100% | 5 s |
| Upgrade from `827700f` with open lifts; 12 conversions were refused at first | 2 | 55 | 46 | 100% | 57 s |
| Upgrade from `4d469f9` with open lifts | 2 | 67 | 44 | 100% | 9 s |
| Half of 16 nodes stay on `4d469f9`; new half, old half | 2 | 74 | 26 | 100%, 96.6% | 23 s, 115 s |
| Half of 320 nodes stay on `4d469f9`; new half, old half | 1 | 125 | 6 | 99.1%, 99.8% | 24 s, 91 s |

The longest release on 12 hops took 8.3 s, and no lift stayed open for over 8.0 s without a fault. Every network without absent nodes fell silent.
The two long outages met no open lift, so ten more networks ran that case. Twelve more had syncs of 82 to 100 ms, one of them with 320 nodes,
where a lift stayed open for 24 s without a fault. Those 22 are the last row below.

| Commit | Networks | Documents sent | Lifts committed, aborted | Faults | Lifts open at a fault | Lowest score; of nodes on `4d469f9` | Latest 90% |
|---|---|---|---|---|---|---|---|
| `28a6c98`, 480 of them bursts | 583 | 889,219 | 14,792, 594 | 4,316 | 1,319 | 95.1%; 94.6% | 338 s |
| `4f9f2c5` | 65 | 323,216 | 3,537, 325 | 1,464 | 688 | 95.0%; 90.6% | 345 s |
| `d400a2c` | 65 | 323,675 | 3,356, 326 | 1,330 | 639 | 99.0%; 96.6% | 124 s |
| `d400a2c`, long outages and slow disks | 22 | 53,399 | 1,461, 66 | 208 | 125 | 97.6% | 43 s |

No lift was split, no saved document lost, and no limit, hold or block violated. P5 is now decided for the upgrade from 0.1.0. One such upgrade on `4f9f2c5`
had 77 refused conversions, which the driver repeats every 20 s, and then passed.

- **Mixed releases keep P5 only within each release.** No lift starts on a trustline between them, as the changelog says. In the three mixed networks of
  `d400a2c`, lifts cancelled 31%, 32% and 44% of the sum of the cancelled debt and the circulation left over all trustlines.
- **One network with slow disks failed the check for logged violations.** A node logged "protocol violation: the sequencer's key is blocked, so its entry is
  refused", 0.5 s into that sequencer's key replacement. The refusal is the [intended one](../docs/backup.md#a-stolen-or-lost-key), and the network passed every other check.
- **One control run of `28a6c98` ended at 80.9% with no cycle left,** after all 12 nodes had returned to old ledgers. That was not traced, and is in no row above.

The checker reported each of 21 corruptions of a record. It also reported lost documents in both controls: all nodes return to an old ledger, or the
disks ignore syncs and all nodes lose power.

Three errors were the harness's. A port was in use, so each network now has its own network namespace. A reused directory name stopped 30 loops
before their checks. A timeout ended the checker of the 71 slowest bursts, which would have hidden any late miss; their records were then checked, and pass.

Not checked: dishonest peers, deadlines of a week, wrong clocks, two copies of a node, disputes, statements, imports, latency and the web page. The emulated power
loss drops all unsynced writes of the ledger, and none of other files.

### Repeat on `55cb809`

The earlier driver was not kept, so another model wrote a new one by the same method, also outside this repository. It reported 16 of 16 corruptions of a
record, and lost documents in both controls. Its 41 networks had new seeds, and 12 nodes unless the row says otherwise. Clients sent 210,243 documents;
4,022 lifts committed and 213 aborted. No lift was split, no saved document lost, and no limit, hold or block violated. One network failed, by finding 1.

| Case | Networks | Faults | Lifts open at a fault | Lowest score | Latest 90% |
|---|---|---|---|---|---|
| Signals; empty, old and restored ledgers; power losses | 6 | 477 | 88 | 99.5% | 94 s |
| Cut, one-way, reset, delayed and slow links | 2 | 155 | 89 | 97.1% | 28 s |
| All of those: on 40 nodes, in steady trade on 24, with syncs of 80 to 100 ms, and in ten bursts | 13 | 293 | 38 | 100% | 35 s |
| 26 blocks and 18 key replacements, beside other faults | 2 | 110 | 43 | 100% | 5 s |
| A bare ring with one fault at a time; the longest release took 8.4 s | 8 | 82 | 61 | 100% | 11 s |
| 320 nodes, with 16 blocks and 12 key replacements | 3 | 250 | 0 | 99.9% | 342 s |
| Upgrades from `827700f` and `4d469f9`, two each; 6 lifts were open at an upgrade | 4 | 342 | 56 | 97.6% | 83 s |
| Half of 16 nodes stay on `4d469f9`; new half, old half | 2 | 135 | 47 | 96.7%, 93.7% | 8 s, 45 s |
| Half of 320 nodes stay on `4d469f9`; new half, old half | 1 | 362 | 81 | 98.8%, 94.7% | 157 s, 112 s |

The simulated campaign ran 10,000 seeds from 73,100,000 in each of its three sets, and 40 large ones. Five seeds fail (findings 2 to 4), and fail alike with the
four changes since `d400a2c` reverted. None of these findings is fixed in `55cb809`.

1. **The exact repeat of a saved invoice can get 409 `conflict`,** while a conflicting repeat from the same follower awaits the sequencer. `add_document` compares
   it with the outbox, and not with the log. With a link delay of 250 ms and no fault, that happened in 17 of 17 tries at a follower and 0 of 13 at a sequencer.
   `4d469f9` does the same. The log stays right, and the next repeat gets 200.
2. **Seed 73,101,145 (failures within a week) falls silent at 35.4%, with an 11-hop cycle left.** After the faults, two of its 11 firms are at a level of about 13,800, and the
   others at a few hundred or less. The excess moves between two firms that border neither, so no node adopts the distant level, and it stops at the age limit of 6,553.
3. **Seed 73,104,172 (failures past the deadlines) ends at 79.6% with no cycle left,** on 19 firms. Its first lift starts 114 s after the last invoice, so planning
   probably reached its limit of 100 s. That was not traced further.
4. **Seeds 73,101,952, 73,105,247 and 73,109,191 (blocked keys) report a violation by an honest firm:** "the sequencer's key is blocked". The simulator excuses that
   only if the key is still blocked at the disconnection, so the test is probably wrong for a block that ends just before it. Their later checks did not run.

Each of the three new tests fails with its fix reverted, but `forged_levels_and_ages` only narrowly, at 89.8% against 90%. No existing test became weaker. The 2 ms
threshold of `get_disk_pause_end` has no new test. With `adopt_distant_level` disabled, all 222 tests of `simulation` and the 7 of `discovery` still pass.

Two errors were the harness's. The checker matched refusals by number alone, and so reported a refused conflicting repeat; all records were checked with the correction.
The driver failed on an empty peer name in one ring, which then ran again with its seed. Eight short runs tested the harness, and are not counted: the two controls,
four that passed, and two that started before the old builds existed. The checker allows the logged refusal of a blocked key's entry, which occurred once.

Not checked on real nodes, beyond the list above: relays, outages over 15 s, nodes that stay down, recovery from only the key, and silence afterwards.

### Repeat on `aefd25c`

Another model ran the same harness with new seeds on 22 networks, at least one of each case and three of 320 nodes. All pass, with 128,400 documents, 1,253 faults,
245 lifts open at a fault, and 2,688 lifts committed and 98 aborted. The lowest score was 95.4%, the latest 90% took 361 s, and the longest release 8.2 s.
The controls and the corruptions were not repeated, and the unchecked cases above remain so.

Findings 1, 2 and 4 are fixed. The exact repeat got 200 in 17 of 17 tries at a follower, against 0 of 30 on `4d469f9`. Of the 10,000 seeds from 73,100,000 in each
set, only finding 3 still fails. Of 30,000 seeds from 81,000,000 in each set and 100 large ones, three fail. All three have failures past the deadlines, and
fail alike on `55cb809`:

- **Seeds 81,012,781 and 81,013,467 miss P5,** at 89.6% and 88.4%. The cause was not traced.
- **Seed 81,002,518 exceeds the limit of 1,000,000 frames,** so its later checks did not run. One firm has a slow disk of 3.9 s for weeks. Lifts keep aborting and
  starting again for 38 hours after a partition ends: 3,229 aborted and 63 committed in all, and one log reached 1,725 entries.

The simulator's check with `DisconnectReason::BlockedKey` is as strict as before: it tests the same condition, at the refusal instead of the disconnection. Both versions
excuse any violation by a blocked key. With only the cause "the sequencer's key is blocked" excused, the 10,000 seeds of blocked keys pass too.
The trustline's status still reports that refusal as a protocol violation. No real node logged it in this pass.

A neighbour's request can now trigger the adoption of a distant level. `forged_levels_and_ages` and `one_percent_of_attackers_do_not_stop_the_other_firms`
score within 0.1 points of `55cb809` in 39 of 40 runs with seeds 1 to 20. Seed 10 of the former was stopped after 40 s of CPU time on both commits. Without that limit
it reaches 90.6% after 110 s on `aefd25c`.

## Format 3

### Promises and method

A new driver and checker in Python, outside this repository, use only the command line, the HTTP API, signals, files and loopback
proxies. One pass takes under 8 minutes. It runs 15 networks of 12 real nodes and two of 320 with 1,280 trustlines. Clients post
invoices, repeats, credit notes, announcements, payments, disputes and releases, and keep reading heads and logs.

| Promise | Check on the record |
|---|---|
| P1 | Both logs are equal. A saved document is in them once, with its amount; a refused or unsent one is not. Nothing is saved while the peer is down. Each shown head and balance is a prefix, and no listed log shrinks. A queued document is saved or listed as refused, unless its issuer lost its disk |
| P2, holds | No exposure rises beyond the limit. No reservation covers an announced payment on a one-way trustline |
| P3 | Each lift commits one amount on one closed loop, or nowhere |
| P4 | Reservations end within 30 s + 0.2 s a hop of the reconnection, or 300 s for those of 0.1.0. On 12 hops with one fault, the other edges are free within 10 s |
| P5 | 90% of the maximum circulation after the last document, by NetworkX. The driver stops waiting 420 s after its start |
| Keys | A blocked key saves nothing that it sent after the block. Each replacement is in each log once, and an earlier backup then saves nothing |
| Versions | Invoices and payments pass between releases, open lifts finish, and `other_version` lists exactly the mixed trustlines |
| Operation | Statements verify, SIGTERM exits with 0 within 15 s, no node panics, and every trustline reconnects |

The faults are SIGKILL, SIGTERM, SIGSTOP, empty and old ledgers, restores, cut, one-way, reset and slow (2,000 bytes a second) links, blocks and key
replacements, also at neighbours at once. Upgrades from `827700f` and `4d469f9` start with lifts open. In mixed networks half of the nodes stay on
`4d469f9`. From the second pass on, each fault first waits for a reservation at its node.

| Commit | Networks | Documents sent | Payments | Lifts committed, aborted | Faults | Pairs of a fault and an open lift | Lowest score |
|---|---|---|---|---|---|---|---|
| `500d29a` | 17 | 64,290 | 3,440 | 1,445, 48 | 375 | 94 | 97.5% |
| `0fb4735` | 17 | 92,173 | 5,045 | 1,506, 84 | 478 | 238 | 94.2% |
| `738c42c` | 17 | 103,090 | 5,884 | 1,413, 122 | 485 | 354 | 99.7% |
| `053b166` | 17 | 107,519 | 5,512 | 1,775, 112 | 492 | 334 | 99.0%, and one undecided |

No lift was split, no saved document lost, and no limit, hold or block violated. The first pass reported violated holds in three networks,
because the checker ignored releases. Ten reproductions of earlier defects and four cases of faulty connections pass on `053b166`. On `738c42c`
one of those failed in its setup after 0.4 s, probably because its proxy did not listen yet.

**The last pass exited with a failure.** One upgrade from 0.1.0 ended after 399 s, so the driver allowed 20 s of P5's 600 s and saw 0%. That decides
nothing, and it was not repeated. Such an upgrade with open lifts takes about six minutes, because the refused nodes wait for the old deadline.
The mixed network of 320 stood at 99.0% with cycles left after 315 s. In the earlier passes it had none after 120 to 144 s. The cause is unknown.

The checker reported each of 20 corruptions of a record, and a control run in which both ends return to an old ledger. Not checked: power loss that
drops writes (a preloaded library replaces each sync by 10 ms), dishonest peers, silence on real nodes, latency, exports and the web page.

### Finding: short faults during a burst broke P5 in small networks

The control run cleared only 88.6%, in two groups of lifts 11 s apart. The simulator reproduced that with 2.2 trustlines per firm, 5 to 20 s of invoices
and 0, 2 or 4 faults of up to 10 s. The wait for an absent firm ended when its link returned. But a restarted node moves no excess for 10 s, and the
queued invoices await the next batch, so its neighbours lifted a partial plan.

| Option, on 240 seeds of 12 firms | Below 90% | Below 95% | Lowest | Mean time to 90% |
|---|---|---|---|---|
| `4d469f9` | 0 | 0 | 99.8% | 9.8 s |
| `678f83d` | 9 | 19 | 63.1% | 10.7 s |
| A: wait 10.5 s after a link returns | 2 | 9 | 78.1% | 11.6 s |
| B: then wait for the lease | 4 | 8 | 63.1% | 12.7 s |
| C: end the restore once all links are up | 7 | 16 | 63.1% | 10.2 s |
| D: no lift during any burst | 4 | 11 | 73.9% | 13.3 s |
| E: each plan message admits the deferred debt | 3 | 11 | 70.1% | 9.8 s |
| **A and B** | 0 | 1 | 92.7% | 13.4 s |
| A and D | 0 | 0 | 95.4% | 13.9 s |
| A and E | 0 | 0 | 96.7% | 10.8 s |

A and B were chosen, below about 300 firms, because they change nothing without a fault. E measured better, but its cost in dense trade is unmeasured.
The misses fell from 27 to 1 of 840 seeds with 12 firms, from 13 to 0 of 240 with 6, from 2 to 1 of 240 with 40, and from 2 to 0 of 210 with 100
and 200. **So P5 is still missed in about 1 of 800 such runs.** On `053b166` the miss with 12 firms is at 87.5%, and the mean time is 9.6 s.
With this change and before `176a386`, large campaign seed 1 missed P5 at 86.7%. It passes with both; the cause was not traced.

### A new debt graph

`nested-markets` was designed before its author had read anything of the loop detection beyond the design's outline. It is a ring of six markets, each of
which is such a ring again, with its own price level. These are single runs of 40,000 firms and 283,537 trustlines with seed 1, read from their progress lines.

| Commit | 90% | 99% | Stopped at |
|---|---|---|---|
| `500d29a` | By 11.7 s | 162 s | 99.35% at 565 s, not silent |
| `738c42c` | By 13.0 s | 164 s | 99.41% at 463 s, not silent |
| `053b166` | 14.5 s, from its report | Not run that far | Its target of 90%. P1 to P5 hold |

The first two were stopped for their wall time, before the check of the logs.

### Blocks and keys in the simulator

The campaign has a new set in which half of the faults are blocks. Seeds 0 to 21,499 passed, with 210,000 faults and 278,000 committed lifts. It does not
count an entry that is refused during a block as a violation by the peer. No workload replaces a key, so the checker reports any `replace_key` entry under P1.

## Format 2

### Promises and method

A new driver and checker, about 300 lines of Python outside this repository, use only the command line, the HTTP API and signals.
Each network has 12 real nodes, as a bare ring or with up to about 40 trustlines, and fails for 60 to 130 s. Clients post invoices,
repeats, credit notes, announcements, disputes of both sides, payments and releases, and keep reading heads and logs.

| Promise | Check on the record |
|---|---|
| P1 | Both logs are equal. A `saved` document is in them once, with its amount; a refused or unsent one is not. Every head, balance and page ever shown is a prefix, and no node's listed log shrinks |
| Queued documents | Later saved or listed as refused, unless the issuer lost its disk. At most one answer is 201 |
| P2 | No exposure rises beyond the limit, for any outcome of the reservations |
| P3, nights | Every lift commits one amount on a closed loop, or nowhere. No split is allowed |
| P4 | From 33 s after the last fault, no reservation is older than 33 s |
| P5 | The maximum circulation of the unheld debt, by NetworkX, reaches zero within 200 s |
| Holds and terms | No reservation covers held or immature debt, or follows a saved "off". No announced invoice is paid twice |
| Books | Each invoice's remainder and held amount equal the checker's own allocation, on one-way trustlines. Statements agree at both ends, and verify |
| Operation | SIGTERM exits with 0 within 15 s, no node exits by itself, and one of two copies exits |

| Scenario | Faults |
|---|---|
| Nights | From 2 to all nodes get SIGTERM, SIGSTOP or SIGKILL for 2 to 18 s (200 s in two networks). All wall clocks advance by 15 or 63 hours, for under a week in all. The nodes return one by one |
| Restores | An empty ledger, an old ledger or any earlier backup, with up to two other failures and a second kill while catching up |
| Duplicates, takeover | A restored copy starts beside a running original, or beside one that is paused for 1 or 15 s. Clients post to both |
| Relays | Ten nodes have no port. One or both relays stop, hang or are killed |
| Holds | Holds, set-off terms and lower limits are sent while reservations are open and single nodes fail |
| Upgrade | All nodes of `827700f` are stopped or killed under load, and restart one by one with the new program. Restores follow, also of old backups. In 16 networks, 52 reservations and 242 holds were open at the `upgrade` entries |

A preloaded library moves the clocks and replaces each sync with a delay of 5 to 40 ms. The first faults mostly missed the lifts,
because nodes defer clearing while invoices flow. So the clients now pause until a reservation appears, and resume just before the fault.

Not checked: power loss that drops writes, cut links, deadlines, dishonest peers, silence on real nodes, imports, exports and the
web page. The checker reported each of nine deliberate corruptions of a record.

| Commit | Networks | With a finding | Documents sent | Saved | Lifts committed, aborted | Signals | Lost disks | Copies | Holds beside a reservation |
|---|---|---|---|---|---|---|---|---|---|
| `b67fe4f` | 14 | 2 | 53,475 | 29,375 | 512, 30 | 221 | 36 | 16 | 55 |
| `773fae4` | 37 | 5 | 113,697 | 82,569 | 628, 180 | 643 | 115 | 83 | 979 |
| `00ff1a2` | 42 | 1 | 109,695 | 77,664 | 968, 160 | 812 | 152 | 105 | 943 |
| `82d325a` | 21 | 0 | 47,361 | 34,146 | 518, 77 | 367 | 65 | 54 | 398 |
| `7e55e2d` | 14 | 0 | 18,423 | 14,091 | 190, 34 | 151 | 26 | 16 | 158 |

### Findings on real nodes

No lift was split, no saved document lost, and no limit or hold violated.

1. **An original that woke after its copy had taken over kept running,** in all 7 takeover networks of the first two commits. It
   answered 422 to documents that the copy had saved. It had answered the buffered challenge on a closed connection, and assumed for good that
   its proof had stopped the copy. Since `00ff1a2` that precedence ends with the connection, and one copy exited in all 175 attempts.
2. **Open: one ring stood at 32% when the driver stopped after 200 s,** on `00ff1a2` after five nights. One lift had run at 23 s, and 964.86
   stayed clearable on every edge. The bottleneck's creditor had been killed 44 s before the last document. P5 allows 600 s, so this
   is not shown to be a violation. The other 127 networks had nothing clearable left within 90 s, and ten more runs of that
   scenario on `82d325a` did not reproduce it.

### Two new debt graphs

Both were designed before their author had read anything of the loop detection beyond the design's outline. Each has about 7.5 trustlines
per firm, and one backlog invoice on each.

- **Treasuries:** in groups of 1,000 firms, half pool their debts up a 6-ary tree, and half are funded down another. A tree's debts
  grow with the subtree, and the roots owe each other. All other trade is between leaves, at five list prices, and 90% of it closes
  the loops. So thousands of small loops share a few large debts.
- **Rivers:** towns of 20 firms form a tree, in which a town continues the previous one with probability 0.93. There is no
  long-distance trade. Within a town debts follow a rank order, 90% of those between adjacent towns run upstream, and one firm of
  each town owes a large amount downstream. Only the sources and about 8% of the other towns join the two directions.

`sinbrook simulate --seed 1`, one run each, on `773fae4` (2,000 firms: a build from just before it). The goal is 99% within 600 s, then silence.

| Graph | Firms | 90% | 99% | Final | Silent | Mean hops | Messages per trustline |
|---|---|---|---|---|---|---|---|
| Treasuries | 2,000 | 31 s | 58 s | 99.99% | 127 s | 16 | 171 |
| Treasuries | 40,000 | 142 s | 266 s | 99.99% | **No** | 24 | 406 |
| Rivers | 2,000 | 65 s | 125 s | 99.80% | 356 s | 66 | 530 |
| Rivers | 8,000 | **No** | **No** | **84.2%** | **No** | 27 | 653 |
| Rivers | 40,000 | **No** | **No** | **45.2%** | **No** | 12 | 763 |

**Rivers breaks P5** at 8,000 and 40,000 firms. The lifts get shorter as the graph gets deeper, so long loops rarely close. At 40,000 a
trustline carries 79 probes and 63 releases for one claim, which suggests that walks block each other. That cause is not verified.
`82d325a` ends at 83.1% with 8,000 firms. `827700f` is worse at 2,000 firms, the only size tried: 90% after 377 s, and 97.6% in the end.

### Replaced fault tests

| Test | Against `827700f` | Change |
|---|---|---|
| `dishonest_discovery`, claim flood | Weaker: any count from 1 to 48 passed | The probes must fill the quota of 48 exactly |
| `dishonest_discovery`, 1% of liars | New, but loosened after it failed: the liars no longer dropped claims | That case is back, ignored. **It fails, at 86.3%** |
| `holds` | More cases, but one exact amount had become a bound | Exact again |
| `outages` | No stall fell at the end of the 2 minutes after a deadline | Added |
| `outages`, cut off with a peer | Weaker, because the product was: after a week the split fell on the reachable neighbour across the cut, not on the node that is cut off | `8b8b01e` fixed this case and restored the test, with more positions. A narrower limit of P3 remains |
| `soak` | It had lost the run without pauses | Added |
| `cutoffs` | As strict, for the new rule table; the deadline is now exact to 1 µs | |
| `contention`, `lifts` | As strict. Walks compete in place of claims, and the first reservation must still end within 10 s | |
| The campaign | Stricter within a week. Past the deadlines it excuses a firm whose peers were all away, where it required most to be away and one partitioned | |
| The checker | Stricter: 30 s + 0.2 s a hop for P4, and holds by invoice. It excuses an open reservation only beside a lost host | |

## Release 0.1.0

The problem: the node, its simulator and its checker share their authors' assumptions. A model that wrote none of them
therefore listed the promises and tested them on real processes, through the command line and the HTTP API alone, with
its own checker and optimum solver. It read the product's code only to name the cause of a violation. Its harness,
about 1,500 lines of Python and C, is not in this repository.

The last full check was of `2b9faa6`, as a release build, with added scenarios for [a hub's batches](#a-hubs-batches) and for stalls.
No promise was broken in 190 networks of that build alone. `dee372b` then raised the wire version (finding 8), and passed 17 more. Of eight
[findings](#findings), six are fixed and two are stated limits.

### What was checked

The list comes from the requirements and from [promises](../docs/promises.md), [api](../docs/api.md),
[backup](../docs/backup.md), [bookkeeping](../docs/bookkeeping.md), [operations](../docs/operations.md) and
[statements](../docs/reports.md).

| Promise | Check on the record |
|---|---|
| P1, saved | A `saved` document is in both logs once, with its amount. No entry was never sent or always refused. Nothing is saved while the peer is down or cut off |
| P1, same order forever | Both final logs are equal. Every page of entries, head, balance and held amount that either end ever showed belongs to a prefix of that log |
| Catching up | After a restart a node shows at least what it had shown, and what its peer had shown before the restart, or answers 503 |
| Queued | A `queued` document is later saved or listed as refused, unless its issuer lost its disk |
| Idempotence | At most one 201; a repeat gets 200 and other content 409; a batch keeps its order; each 422 is justified by a state of the log during the request |
| P2 | After every entry, an exposure has risen only to within the limit, for every outcome of the reservations. No invoice follows a close |
| Limit changes | Each is logged at most once and in order, also when a restored backup still has it queued |
| Holds | No reservation covers held debt, no commit clears debt under a saved hold, and no set-off pays an invoice that a hold names |
| P3 | A committed lift is one whole loop with one amount, and no net position changes: for one failure of 160 s, and for any number of failures within 120 s |
| Splits | After two failures of 160 to 170 s, only those two nodes may be split, and `/v1/splits` gives the exact amount |
| P4 | Every reservation settles within two deadline periods of the last fault |
| Release | With one failed node on 12 hops, the other edges settle within 10 s |
| P5 | At least 90% of the maximum circulation of the unheld debts is cancelled after the last document |
| Books | Counterparty statements are equal at both ends, pass `sinbrook verify` and close at the replayed balance. The change feed skips and repeats nothing across restarts and restores |
| Operation | The clearing switch survives restarts; SIGTERM exits with 0 and a disk error with 1; a second process on a directory is refused; no node exits by itself or accuses a peer; afterwards no byte is sent for 3 s |

Not checked here: dishonest peers, networks of more than 281 nodes, latency, imports, invitations and the exact
microsecond of each cutoff. Power loss is emulated, and keeps a prefix of each file's unsynced writes; it neither reorders
them nor drops directory entries.

### Method

Clients post invoices, batches, concurrent and late repeats, conflicting repeats, credit notes, payments, announcements,
disputes, approvals, releases and limit changes, and keep reading logs, balances and the feed. Every request and response
is recorded with its times. The networks are rings of 3 to 100 firms, dense and layered graphs of 12 to 24, 30 firms
around three hubs, and one hub with 280 peers.

| Fault | How |
|---|---|
| Pause, kill, stop | Signals |
| Power loss, of one node up to all | A preloaded library keeps an undo log of the writes since each file's last sync. After the kill they are undone, and the peers see no close |
| Slow disk, full disk, failed sync, clock steps of up to 10 minutes | The same library |
| Empty disk, old disk, key only, backup restore | Files and commands, sometimes with a second crash while catching up. Two neighbours never lose their disks together |
| Isolation, one-way and cut links, resets, round trips of up to 500 ms | A loopback proxy in front of each node |

Hitting a lift was the hard part, because one lasts milliseconds.

| Aiming | Faults inside a lift |
|---|---|
| Poll the API for a reservation, on a fast disk (one network) | 5 of 26 |
| Slow each sync to 5 to 40 ms, and wait a random time after the lift's first sync | 668 of 1,398 |
| Wait for the k-th sync of the lift, with k random | 1,093 of 1,451 |

The last two rows are whole campaigns on different commits, with some faults that are not aimed. Counting syncs
went wrong twice, because deferred writes and checkpoints sync too; only the count of faults by phase of the lift showed it. The first 20 runs with two long
failures split nothing, and so tested nothing, until the victims were placed ahead of the two commit waves.

### The checker can fail

- Two control runs break P1 on real nodes: both ends return to an old disk, or the disks ignore syncs and all nodes lose
  power. Both are reported.
- Twenty corruptions of a clean record, such as one aborted edge, a missing invoice, a shorter log or a skipped feed entry,
  are each reported by the expected check.
- The solver (successive shortest paths) agrees with NetworkX's network simplex on 300 random graphs.

### Findings

| | Found at | Violation | Cause | Fix |
|---|---|---|---|---|
| 1 | `a396eb8` | A payer announced its whole debt and got `saved`; a lift then cleared that debt, so it would have paid twice. 4 of 6 aimed tries, and by chance under load | A hold ignored open reservations | `c352732`: such a hold waits, and an announcement beyond the unheld debt is refused |
| 2 | `a396eb8` | A node with an old disk answered 409 to the exact repeat of a saved invoice, after other content was queued under its number | It compared with its outbox before it had caught up | `c352732`: 503 until then |
| 3 | `a396eb8` | Confirming a saved announcement got 422, "the peer has announced no payment": after a restore, and without any fault while an acknowledgement was in flight | The API looked only in the confirmed log, caught up or not | `3cb494c` |
| 4 | `c352732` | On an idle 12-hop ring with syncs of 10 to 20 ms, one paused node kept all other edges reserved for its whole 20 s | Write pacing took a slow disk for a congested one, and extended the reveal deadline. A lone 8-hop lift also took about 4 s instead of 0.5 s | `b792c0d`: a lone lift is not paced |
| 5 | `8208113` | With syncs of 10 to 20 ms and 10 to 60 documents a second, 2 of 16 releases took 10.1 and 10.9 s | Either an extended reveal deadline or stalls of the machine, which reached 1.2 s; the record cannot tell | The extension is a stated limit. The longest release at `c6301cd` was 9.1 s |
| 6 | `be92520` | After two failures of 160 s or more, one of them an isolation after the commit, a running node was split: 9 times in all, 3 of them at `461f6c4`, not counting the old rule's run [below](#the-gap-rule) | In 6, the failed nodes were its only two peers, which it cannot tell from its own isolation. In the other 3, the machine or the proxies stalled for 1.7 to 2.4 s, which probably counted as an outage | `14e6c6a` changed the ranking, and it [did not recur](#the-gap-rule). [Limits 2 and 3](../docs/promises.md#limits) remain. Each node reported its split |
| 7 | `c6301cd` | The repeat of a saved invoice got 201 instead of 200, if it arrived while a restored node was catching up. The log has the invoice once | A fetched entry answers the waiting request as newly saved | `3e6f39a`. An aimed test fails before it and passes after it |
| 8 | `2b9faa6` | A ring of five with one node of `461f6c4` cancelled nothing and never went idle. That node's links kept closing with "malformed binary value" | Probes and dead ends had a new layout under the same protocol version | `dee372b`: version 2. The links now close with the version error, so such nodes exchange no invoices until both are upgraded |

No run lost a saved document, showed different logs or exceeded a limit. No single failure split a lift, and neither did
failures that ended within 120 s. At `2b9faa6` the lowest P5 score was 99.2%, and the longest release took 9.3 s. Nine rings of
`461f6c4` that were killed at a lift and restarted on `2b9faa6` or `dee372b` kept every promise.

Within the promises, but slow: if the initiator and the node at the front of the reservations both restart, even for
0.3 s, the lift stays reserved until its deadline, about 133 s. Each further restart begins the recovery period again: a hub
that failed 11 times in 83 s held one reservation for 205 s, which was 120 s after its last restart.

Five kinds of report were errors of the harness:

- The kernel resumed paused nodes, apparently when the harness's shell exited, which looked like a document saved by a
  paused peer. That also cut short some pauses at `a396eb8`. The harness now has its own process session.
- A backup taken before clearing was switched on restored it as off, which looked like three misses of P5.
- A client released an announcement that had been refused.
- Requests got 500 with the disk's error while that error was being injected. That is the promised behaviour, so the
  checks allow it during such a fault only.
- A final read timed out while the harness was stalled for 18 s; both ends' heads were equal. That read is now repeated.

### The gap rule

At `461f6c4`, a gap needed over 3/4 of the sampled peers to be silent, not over half. The long double failures of the full set
cannot tell the two rules apart, because each node of a ring has two peers. An added scenario gives each node of an 8-hop ring a
third peer that stays up, and fails both ring neighbours of one node for 160 to 170 s.

| Commit | Networks | Longest harness stall | Networks with a split | With a split at the running node |
|---|---|---|---|---|
| `4742175`, over half | 32 | 2.1 s | 6 | 6 |
| `461f6c4`, same seeds, at the same time | 32 | 2.3 s | 6 | 2 |
| `461f6c4`, new seeds, alone and at normal priority | 24 | Under 0.1 s | 7 | 0 |

All 64 networks of the first two rows stalled at the same moment, about 127 s into their lifts, when nodes watch for gaps. The
proxies of the new rule's two failures stalled for 1.7 and 2.0 s, which silences the third peer too. The third row was run to test
that explanation and agrees with it, but the record does not contain the nodes' verdicts, so the cause is inferred. The rule
therefore helps, but a stall of about 2 s can still move a split to a running node (limit 3). Its cost, a node that is cut off
together with a quarter to a half of its sample, was not tested here.

`14e6c6a` replaced that rule: a gap again needs half of the sample, and only an outage of 10 s makes a commit late. These runs are
of `2b9faa6`, with harness stalls of at most 0.5 s. The deliberate pause stands in for the stalls above.

| Two failures of 160 to 170 s | Networks | Networks with a split | With a split at a running node |
|---|---|---|---|
| Ring of 8 | 20 | 5 | 0 |
| With a third peer | 12 | 2 | 0 |
| Either, and a third node pauses for 1, 3 or 5 s, 120 to 138 s after the failures | 60 | 17 | 0 |

### A hub's batches

A hub has paths that no smaller network reaches: worker threads from 64 items, and pipelining from 128 documents or links. One
hub with 280 peers therefore takes three concurrent streams of batches, of 280 or 840 invoices over all its trustlines. The peers
invoice it too, holds and payments run beside that, and 30 triangles pass through it. A fault follows a batch's answer at once or
within 0.1 s, while the other batches are in flight. In 33 of the 69 rounds the batches start when the hub holds a reservation.

A power loss at one end cannot show an early `saved`, because the other end restores the entry. The first two faults therefore
destroy the other copy, and slow the syncs of the remaining one to 60 or 150 ms.

| Fault | Rounds |
|---|---|
| The hub loses power, and 250 peers lose their disks | 13 |
| All peers lose power, and the hub loses its disk | 13 |
| All nodes lose power | 6 |
| The hub loses power | 7 |
| The hub is killed, is paused, is restored from a backup, has a full disk, or has a failed sync | 6 each |

All 171,075 `saved` answers were in both final logs, after 15,434 unsynced writes were undone. The hub had worker threads in every
round, and 147 batches got no answer. With syncs ignored at the hub, or at the peers, the first two faults do lose saved invoices, and
the checker reports it. The first control of the peers failed for another reason: it kept a random part of each file's writes, and a
node then never caught up. The controls now drop all of them.

Reading the write path found no early `saved` either:

- A head is signed and announced only after the commit that contains it, and the sequencer confirms only on the follower's
  acknowledgement. A follower's reply waits for its own write.
- An append no longer writes the trustline record, which holds only the confirmed state. A restart reads the tail from the entries.
- Every database commit still syncs the WAL, however rare the checkpoints are.
- A worker's verification counts only for the same key, message and signature.

### Changed tests

The tests that changed between `f603331` and `2b9faa6` were compared with their predecessors.

| Test | At least as strict | Reason for the change |
|---|---|---|
| `campaign/splits.rs` | Yes. A frozen neighbour no longer excuses a split | Legitimate: the product now handles that case |
| `outages.rs` | Yes. The old cases remain with the same assertion, with 6 pairs of faults instead of 4, and 7 tests are new | Legitimate |
| The two shedding tests of `discovery` | No, until `dee372b`. The highest search id is dropped at any share, so they passed with thresholds of 60 to 390 ms, and with a mutant that drops only 1% of searches | Legitimate: the threshold rose from 100 to 350 ms. The new assertion fails at 100, 300 and 390 ms and with the mutant |
| `dead_end_does_not_stop_a_later_search` | Yes. One expectation is reversed, so that no floor may be blocked | Legitimate: the cache that it described is removed |
| The browser test | Yes. It removes no assertion and adds two waits for the invoice's status. It passed 5 of 5 runs | Legitimate: both races were in the test |
| `two_hosts_give_one_report_after_one_is_killed_and_resumed` | Yes. Its workload, target and assertions are the same | Legitimate: the fix is in `run/target.rs`, and only adds a condition for stopping |

The first proposal for the shedding assertion still passed at 100 ms, because an idle node admits its first search at any delay. Only
the mutations showed that.

The test of two hosts never missed its target in 1,640 runs, but 17 failed otherwise. It derives its ports from its process id, out
of 190 ranges, so parallel copies can collide. When it times out, it neither shows its children's errors nor ends them.

| Runs, 16 to 32 at a time | Failures | Cause |
|---|---|---|
| 200, as written | 15 | 2 report a port in use. 13 time out, which fits the expected collision rate of 8% |
| 800, with distinct ranges among them | 2 | One probably got the error of a child that the first row left behind, whose timeout of 300 s ended just then. In the other, the coordinator was gone, for an unknown cause; the machine's other test runs use the same ranges |
| 640, patched to use ports that nothing else uses | 0 | |

### Counts

The machine was shared. Up to `461f6c4`, load averages reached 450, the harness ran at the lowest priority except in one run
above, and it was stalled for up to 54 s at a time. Later runs had normal priority, and stalls of up to 2.2 s.

| Commit | Networks | Faults | Inside a lift | Documents logged | Lifts | Findings |
|---|---|---|---|---|---|---|
| `a396eb8` | 127 | 1,835 | 839 | 35,652 | 1,017 | 1, 2, 3 |
| `93a3658` | 79 | 1,609 | 576 | 16,753 | 435 | 1, 3 |
| `8c8dfe9` | 86 | 1,451 | 1,093 | 18,198 | 676 | 1, 3 |
| `c352732` | 61 | 1,167 | 286 | 25,086 | 628 | 4 |
| `8208113` | 41 | 596 | 367 | 34,895 | 787 | 5 |
| `be92520` | 130 | 1,220 | 738 | 38,563 | 956 | 6 |
| `c6301cd` | 121 | 1,605 | 890 | 39,045 | 1,239 | 6, 7 |
| `31152b1` | 38 | 436 | 147 | 13,477 | 242 | None |
| `4742175` | 42 | 652 | 347 | 11,493 | 535 | None |
| `461f6c4`, full set | 103 | 1,414 | 815 | 50,385 | 986 | 6 (once) |
| `461f6c4`, third peer | 56 | 112 | 112 | 523 | 56 | 6 (twice) |
| `2b9faa6`, full set and third peer | 123 | 1,524 | 945 | 33,144 | 1,026 | None |
| `2b9faa6`, a third node pauses | 60 | 180 | 180 | 565 | 60 | None |
| `2b9faa6`, hub | 7 | 9,029 | 86 | 198,485 | 663 | None |
| `2b9faa6`, with nodes of `461f6c4` | 7 | 61 | 25 | 47 | 6 | 8 |
| `dee372b`, a sample of each | 17 | 927 | 181 | 16,608 | 282 | None |

## The passes on the final code

Seeds 600 to 605 passed at 339f4bd7, with 532 faults. Seeds 700 to 705 ran at 06fb3393, after which no code of a node changed, with 520 faults. That pass reported one violation, in seed 704:
a restore took 1,094.14 that another restore had reserved. The sequencer had unlocked that reservation 0.3 s before, and it aborted 2 s later.

The check was wrong. `docs/lifts.md` lets other lifts take an unlocked amount, and the check knew that only for cancels. It now returns a restore's parts at the unlock, and requires that
a late commit finds provisional amounts again. The same records then pass, and all 23 mutations are still detected. The scenarios were not run again.
A second reader, a model, confirmed on changed copies of the record that the check is as strict as before.

All 27 cases of `checks/upgrade` passed at both commits.
