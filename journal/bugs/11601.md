# 11601 to 11623: Tests were loosened, and checkers excuse cases

- **Status:** open. The table describes commit 3634e900.
- **Found by:** a tester, which is a model, in the history and the code.
- **Narrowed:** 11607. `check_late_commits` now excuses a late commit only for a split of the same lift, or a lost disk or trustline among its firms. 1,200 fresh seeds past the deadlines and 600 of each set with lost directories pass. The 45 s beside a restored node remain.
- **Not fixed:** The others are not attempted yet. Each needs its bound restored, or its case listed as a bug.
- **Test:** None.

| Bug | What was loosened | Evidence |
|---|---|---|
| 11601 | checks/promises injects faults for 360 s instead of 400 (`run_scenario.py`: 420) | cb01060c |
| 11602 | Its round with two lost disks is silently skipped unless both records are stored and the trustline is idle. So that round avoids 11401 | cb01060c; checks/promises/trade.py:261 |
| 11603 | Exports are compared as sorted lines, although docs/reports.md promises the same rows. After a stall, the harness confirms restores and approves keys itself; the stall is still recorded. An export that a lost disk undid is repeated | ed5e2054; checks/promises/accounts.py:198 |
| 11604 | It no longer reports set-offs on account beside open invoices (9504), and skips a two-way trustline's balances for good after its first such row. P4 is 120 s, where the docs promise 30 s + 0.2 s a hop. No liars, week-long outages, copies, relays, invitations, Tryton, Xero or 10 s release. Not in CI | checks/promises/accounts.py:533, common.py:9, README.md |
| 11605 | The last pass failed (seed 704: a restore took what an unlocked restore had reserved). The check was changed, and the same records judged again without a new run. A second reader agreed | 3634e900 |
| 11606 | checks/upgrade failed in 3 of 7 seeds, and now lets the clearable amount rise by the opposite side's holds. One reader accepted the reason; the seventh review did not verify it | 8c8f3bee |
| 11607 | Two failing seeds of 6207 became passes. A late commit is excused if any disk of the run was lost and the unlock came after 7 days; a reservation gets 45 s more beside a restored node. Any split or lost trustline anywhere in the run also excuses every late commit | 1405c820; a9523e74; `check_healing_phase` in simulation/campaign/mod.rs |
| 11608 | Four seeds at 65 to 89% became passes: P5 is now judged after the full 10 minutes, not at idleness. That is within the brief | b49ba24b |
| 11609 | The cut-off check also exempts logs that were dated ahead at its start. That turned the expected failure of seed 78,000,620 into a pass. It also skips any trustline with a later lift. | a9f70bc1; `check_cut_off` |
| 11610 | The lost-claim test now samples each second for 80 s instead of once at the end. The exclusion may have ended by then, but no other link may ever be excluded. The unit tests changed alike | a9f70bc1 (simulation/stale_state.rs); 0fb06d4d |
| 11611 | Hops per invoice: 3.0 in 0.4.0, then 4.0, then 4.5. Held amounts near limits: under 2% for each seed became a mean under 1.33% and 5% for each. The longest wait of small cycles became their median, with an expected failure (6301) | 68fa08ca, a9f70bc1, 6d7ded94; simulation/steady_trade.rs |
| 11612 | Planner messages after restarts were bounded by 1 per trustline, and are now by 90. A merge renamed the test and set 150; it gained a score of 99%. This is the test of bug 902 | 8a3840e1, 04942b77, a9f70bc1; `restarts_during_clearing_cost_no_score_` in simulation/planning.rs |
| 11613 | 515's 60-seed test was cut to 6, restored, marked as failing, and now passes with one miss of P5. The expected failures of 515 and 516 search up to 1,000 seeds for any miss, so they cannot show a worse rate. Their first seeds changed four times; the last had no review | c1553f94, 7814daa9, 41610862, d393edad, 174f8f60, 7dc021ba, fcf34590 |
| 11614 | The statement model's oracle: an unlock raises the bound by its amount; with a provisional amount and nothing clearable, an invoice keeps its earlier bound. It takes the set-offs from the product, and does not combine both firms' statements. Limits bind only without faults; disks are replaced only with an empty outbox; no e-invoices or camt | crates/sinbrook/tests/model/history.rs:64, 403, 407; 65688c7c, 82db6090; journal/statement-model.md |
| 11615 | The campaign's owners repeat an unblock that was lost: first after a lost disk, then after any crash or copy | ab3a1953, 3d4d8c74; `repeat_lost_unblocks` |
| 11616 | The campaign destroys no further disks once a trustline has lost entries (which avoids 6201), and its last double loss waits for the 5-minute upload. A lost edge excuses its ends' splits, and gets two deadline periods instead of 30 s | 59dc23bf; `lose_both_disks`; simulation/campaign/losses.rs |
| 11617 | 903: past the week, a split is accepted at any firm with an own fault of over 30 s, a lost disk, or absent peers. The failing test for the reachable end of a cut was deleted. Large networks and the 10 s release skip links over 30 ms one way, although the docs promise round trips of 100 ms. A slow disk gets two syncs more. `silent_neighbour_leaves_the_plan` allows 130 s for 60 (not verified). | simulation/campaign/splits.rs, resolution.rs; 89eea093; journal/bugs/903.md |
| 11618 | 902: most attack tests have one seed, and no test fails without `adopt_distant_level`. | journal/bugs/902.md (not verified) |
| 11619 | Of 147 expected failures in 0.4.0, 122 names are gone. Most went with the deleted matching code or now pass under other names. Some were turned into tests that assert the loss (11402, 11432, 803, 804, 806b, 611) | 89eea093, 2952fd8e, d2892900, db66b4ed |
| 11620 | 7655's rollback test interrupts later, and is "easier alone"; a new test has the removed case. 7552's test was replaced by a wider one. Of the 143 old reproductions, those on bank rows "prove little" with `typed` | 6bf7744e, bdc4b077; journal/code-review.md; journal/statement-model.md (not verified) |
| 11621 | `sinbrook scenario` tries up to three seeds, but only if its situation did not occur | crates/testnet/src/scenario/mod.rs:29 |
| 11622 | The simulator's checker takes from the ledger which invoices an import pays, and checks no window or hold there. The simulator has no TLS, SQLite, heartbeats or HTTP. `testnet` runs nodes without their books | docs/testing.md; 931b880a |
| 11623 | The campaign ran 14,000 seeds per set instead of 100,000, and 7 runs fail. Regression tests that are only a seed stop testing their bug when timing changes | journal/bugs/6207.md, 5502.md |
