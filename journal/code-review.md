# Code review

## Problem

The simulator tests the core against faults, and against the attacks that its author thought of. It cannot see the process
around the core, nor a promise that no test states. So a model that had written none of the code read all of the product
code, first for anything that loses money or data, gives a wrong answer, panics, grows without bound or leaks, and then
for structure. [Assumptions](assumptions.md) has the part on SQLite and rustls.

## Faults found and fixed

Each has a regression test, unless it says otherwise.

| Fault | Effect | Fix |
|---|---|---|
| The follower bounded booking times only from above | A supplier that was the sequencer could start the log in 1970, book each invoice on a new day with a new approval limit, and have lifts pay invented debt without bound | No lift pays a reservation that is booked a day in the past |
| A hold ignored open reservations (found by the [independent check](independent-check.md)) | A payment was announced, the lift committed, and the customer paid twice | The hold waits, and an announcement beyond the unheld debt is refused |
| `raise_limit` took its figure from the refusal | The peer chose this firm's accepted limit | It comes from the node's own log |
| Closing the store after a failed sync applied the lift log again | Older trustline records replaced newer ones | No write after a failure |
| The sequencer stored any longer head that the follower signed | The follower could replace the only proof of its consent with a signature of a log that does not exist | Only a head of the confirmed log is stored |
| The follower did not enforce the window | A sequencer could fill a hub's memory faster than its disk took entries | More than 1,024 unsynced entries are a violation |
| Each ping queued a pong behind the current sync | A neighbour's pings took memory without bound while the disk stalled | Pings share the pending pong |
| One slow sync counted as an overloaded disk | Simulated on 12 hops: 10 s after one sync of 1 s, a lift's reveal deadline was 91 s later, and with it the release after a failure | Two slow syncs in a row are needed |
| A rejection's text was stored as it came | Megabytes in the ledger, and control characters on the terminal | At most 2 KiB, without control characters |
| The books were created with mode 0644 | Other users of the host could read every invoice, if the data directory existed before `init` | Mode 0600, from one module for all private files |
| A conflict with the outbox was final before catching up (independent check) | The repeat of a saved invoice got 409 | 503 until the trustline has caught up |
| The limit of unsent output was below one window of the largest entries | Every connection would end in the same way. Calculated, and not tested | 32 MiB |
| The harness read a wiped node's balances for its live estimate | An optimum of zero ended the run, which reported P5 as broken. An existing test failed in 2 of 5 runs, and in 0 of 18 afterwards | It waits for that node |
| A table cell of over 65,535 characters | `sinbrook import` panicked, because Rust limits a format width | Columns are at most 80 wide |

### Booking times: options

| Option | Why not |
|---|---|
| The follower refuses every old entry | A tail that is sent again after an outage is old, and so is the whole log for an empty disk |
| It refuses old entries only while it is synced | The sequencer disconnects, and delivers them while the follower catches up |
| The sequencer books no earlier than the follower's clock | One wrong clock would move the log into the future for good |
| **Old reservations are aborted** | Chosen. Booking times never decrease, so one fresh reservation ends the supply of past days |

Aborting alone would make two honest nodes with a wrong clock retry for ever, so the follower also switches clearing off
on that connection. A sequencer still gains the approval limits of the days since the last reservation, once and within the
accepted limit.

### One slow sync

Requiring a second slow sync did not slow a sustained overload. On 500 simulated firms with 0.5, 1 and 1.5 syncs a second each, the
time to 90% went from 154, 77 and 40 s to 157, 79 and 40 s, and a second seed differed by up to 3 s.

### Holds: options

The first plan refused an announcement only if a lift had committed since its submission, so that a deliberate overpayment
could still be announced. That needs state for each document, which a restart loses, and it misses the lift that commits while the
form is open. The chosen rule has no state, and an overpayment is confirmed by the payee instead. The rule is not in
`TrustlineState::apply`, because that function replays released logs, which may have such holds.

The first test of "no new lift passes a waiting hold" still passed with the rule removed: it compared the balance, which
a reservation does not change. It now counts reservations.

## Checked without a finding

- 36,000 random API requests to three connected nodes of a build with overflow checks: documents of every kind at the
  extremes of amounts and dates, mutated import files, and extreme parameters for every list. None gave status 500 or a
  panic. Afterwards each counterparty statement verified, and closed at the balance.
- Write pacing changes when a transaction starts, and not what waits for it. Verdicts are still synced before they are
  signalled, and a ping, an abort, a document or an API read starts the transaction at once.

## Structure

- Written once now: the `search` parameter (two versions, of which one trimmed its text), iteration over links (seven
  copies), the creation of private files (seven) and the names of a trustline's sides (three).
- `config.rs` also held the random number generator and the file helpers, and depended on the engine through the list of peers.
  Each is now a module.
- Functions have a verb and a noun, and technical terms replace metaphors: a search's *trail* is a visit, *parked* excess is
  suspended, a *stray* reservation is unmatched, and *witnesses* are sampled links. Loop detection's `Terms` had the name of a
  trustline's, and is `SearchTerms`.

## Declined

| Finding | Why it stays |
|---|---|
| A 4 MiB frame of minimal entries takes, by estimate, over 100 MB while it is decoded | Only a neighbour can send it, and is then disconnected. Bounding each list would not even halve it |
| A neighbour can grow the shared log with entries that move no money | The signed log shows it. A quota would also limit honest bursts |
| The tests with real processes expect `saved`, which a node answers only within 2 s | It normally takes milliseconds. The alternative is a setting that exists only for tests |
| The API repeats the core's `Statistics`, and the checker repeats the arithmetic and the deadlines | The first keeps OpenAPI out of the core. The second is the point of the checker |
| Two slow syncs in a row still extend a node's lifts, by up to 255 s and for minutes | Without that memory a very slow shared disk [collapses](commits.md#a-slower-disk). It costs time only if a node on such a lift also fails |
| Two HTTP clients | The command line blocks and streams, while the harness drives thousands of nodes from one thread |
| The ledger and the books each pack a link and a sequence number into a row id | The ledger's format is released, while the books may change with any release |
| An announcement names an invoice that a set-off has paid, but other debt covers its amount | The payment then pays the oldest due invoices, so nothing is paid twice |

## Duplicates that stay

| Duplicate | Why |
|---|---|
| The three limits of the two invitation requests | Their defaults differ, and serde's `flatten` does not work with `deny_unknown_fields`, which catches a misspelt limit |
| `Statistics` in the core and in the API | One type would make the core depend on `utoipa`, and turn each new counter into an API change |

## Second review

After the split into eight crates, week-long lifts, walks, open items and relays, a model that had written none of it read the
Rust code of the product again, and about half of `testnet`. The page and the tests were only searched.

### Faults

All but the last were found by reading. Each has a test, which was not run against the old code.

| Fault | Effect | Fix |
|---|---|---|
| Eight e-invoice codes were classified wrongly | A reminder was posted as new debt | See [assumptions](assumptions.md#e-invoice-codes) |
| A follower could propose a reservation of format 1 | It passed a waiting hold, so a creditor could keep lifting disputed debt | A follower proposes only documents and current reservations |
| Address announcements had no rate limit | Each wrote to `peers.txt` on the engine's thread, and some synced it, so one neighbour could stall a node | One a second, with a burst of 16 |
| A hold's defaults looked up its invoices before counting them | One request cost up to a million lookups on the engine's thread, and its sum could overflow | The count comes first |
| The attention list did not know a payment with a value date | It showed no kind and no amount | It uses the document's own getters |
| An import compared an undated row only with the rows above it. A property test failed on it in one of three runs | With one number in two years, a repeated import posted a row that the first had stopped | Undated rows are compared last |

Loop detection had five more, which its author fixed:

- A released walk stayed in the queue and was charged its pause, so one neighbour could stop all walks through a hub.
- The initiator took a lift's hop count from the returned claim, which any node on the loop could change.
- A neighbour without planned debt could claim a node's whole plan.
- Each new epoch added a round-trip sample, so one neighbour could stretch every timer of a hub.
- The wait for a deficit had no upper bound.

### Structure

- Eight modules of `node` formed one import cycle, as did four of `protocol` and two of `books`. The compiler only prevents
  that between crates. `address`, `contacts`, `transport`, `instance` and `numbers` now lie below their users, and no
  cycle of `crate::module` paths remains.
- A search for similar code found no repeated logic, only field lists, imports and route signatures. Reading found four small helpers twice.
- `Snapshot`, `Selection`, `Admission`, `Claim`, `Effect`, `Route`, `Announcement` and `Identity` each name one type now.

### Declined

| Finding | Why it stays |
|---|---|
| `protocol` exports the crate `ledger` as `trustline` | A hundred files import it so, and other work was changing them |
| About 35 type names, such as `Edge`, `Row` and `Submission`, occur in several modules | Most are private, and those of the API name its schemas |
| The refusal list and the attention list each decide whether a refusal is resolved, and only the first counts a queued repeat | The books cannot see the outbox |
| A neighbour's calls make a node dial that neighbour's announced address, 256 at a time | It sends only a TLS handshake there, but that neighbour can keep the node from answering its relays |
| One heartbeat can start the longest lease of loop detection | It delays new debt no longer than steady trade does |

## Third review

A model that had written none of it read the change since 0.2.0: all of `ledger`, `lift`, `protocol`, `sqlite`, the Rust of `node` and
the command line, most of the imports and of the planner, the simulation tests and most other changed tests outside the books. The walks, the harness and the page
were only searched.

### Faults

All were found by reading. The tests of the second to fourth fail on the earlier code, and that of the first also shows the forgery
succeed where it is still allowed.

| Fault | Effect | Fix |
|---|---|---|
| A node that had replaced its key took every unknown key in a fetched log for one that it had lost | Any partner could give the firm a key of the partner's making, and then forge its payments, without having stolen anything | Only a firm that may lack keys accepts that |
| A signed total named the first key, but was signed with the current one | After a replacement, `add-totals` refused it as altered | It names the signing key |
| A statement with two rows of one transfer used that transfer after merging it into another | A panic, which ends a release build | Each transfer is compared once |
| Invoice numbers lost their surrounding spaces, but the numbers that name them did not | A program with fixed-width numbers could no longer credit, hold or pay its invoices | Those are trimmed too, unless an earlier release saved them so |

[Assumptions](assumptions.md#bank-and-accounting-files) has six missing codes of returns.

### Unknown keys: options

| Option | Why not, or why |
|---|---|
| Refuse every key that the firm lacks | A backup from before a replacement could never be used again |
| Accept one only after `--lost-key` | The owner of such a backup would need two replacements, and two approvals by each partner |
| **Also after a replacement on an unconfirmed restore** | Chosen. An intact node checks everything. The other two still trust their partners' logs, which is a stated limit |

### Changed tests

| Test | Change | Verdict |
|---|---|---|
| New cycles during trade | 75 minutes instead of 600 s, over a run of 135 minutes, and from a cleared backlog | The requirement changed. It has four times the cycles, and a network with cycles of one cent |
| One lift an hour on busy trustlines | Deleted with its mechanism | Nothing else bounded the lifts of steady trade, so the test of new cycles now allows 3 hops per invoice at 200 firms. It measured 2.2 there, and 7.1 at 800 firms, which it does not bound |
| Mutated frames | It waits for the reservations' own deadline instead of 8 days | A mutated hop count extends the deadline, and P4 allows two such periods |
| A run that times out | P5 is undecided instead of broken | A unit test keeps the broken case |
| The flood of claims | A quota of 512 instead of 48 | It had the number written out, and now reads the constant |
| 1% of firms that forge many fields | It failed at 83%, and passes since a negative level excludes its sender | The assertion is unchanged, but it no longer shows what [plausible false levels](absent-and-dishonest-peers.md) do |
| The campaign | It no longer excuses a wrong clock | Stricter |

### Declined

| Finding | Why it stays |
|---|---|
| Two tests of the journal are marked as ignored | They need hledger, and `cargo test` must need nothing. `.ci/run` runs them |
| A journal that is downloaded with the read-only token counts as an export of its set-offs | An accounting program may fetch it with that token |

## Fourth review

A model that had written none of it read the page's JavaScript and `crates/testnet/src`, except the graph shapes, the simulator's
run queue and most unit tests. Its main question was whether a report can look better than its run.

### Faults

All were found by reading. The first four have a unit test of the new rule, but no run that shows the old fault.

| Fault | Effect | Fix |
|---|---|---|
| The timeout counted from the last invoice's send time, and P5 from its answer | A live run that was neither silent nor at 90% stopped just short of 600 s. P5 was then `undecided`, with exit status 0 | A timeout of 600 s or more lasts until P5 is decided |
| Nothing checked a refusal | Nodes that refused every invoice would have scored 100% of an optimum of zero, with every promise held | On real processes, it is an error unless a limit binds or a number repeats |
| Across a lasting partition, any prefix of the other end's log passed | A sequencer that answered `saved` too early would have passed P1 in the one situation that exposes it | The follower's log must include those documents |
| `testnet table` ignored errors, lost hosts and missing checks | It printed `hold` for a failed run, and for the file `{}` | It names them |
| The first window of a node's peak rate started in 1970 | The peak omitted the messages before the first poll | It starts with the polls |
| The pilot's `sinbrook clearing off` followed `sinbrook run &` at once (found by running it) | It failed, and clearing stayed on | The page repeats it |

No wrong answer and no unused export was found in the page. `duplicates` finds only imports and declarations in both.

### Structure

- `run/plan.rs` and `network/trustlines.rs` are split from files with two jobs, which ends the import cycle of `check` and `digest`.
- The 600 s of P5, the maximum hop count and the default options of a run are each written once.

### Declined

| Finding | Why it stays |
|---|---|
| P4 counts from the end of the run's last fault, also for a loop without one. A heartbeat that is 5 s late counts as a fault | That is what P4 says. `oldest_unfaulted_reservation_seconds` shows the rest |
| A silent lost host does not fail a run, and takes its invoices' latencies with it | The report and the table name it |
| The simulator's score starts at the last answer, also if that is a refusal, and it accepts every refusal | Its results must stay comparable, and its clients do not repeat after `outbox_full` |
| Across a lasting partition, the follower's saved documents are not sought at the sequencer | They may be in its unconfirmed tail, which the checker does not read |
| The two hledger tests stay marked as ignored | As in the third review |

## Fifth review

A model that had written none of it read `crates/discovery/src/search` and the [repair time](repairs.md), as of 28a6c98. It did not change
that crate. It found no way to lose money, and no panic that a message can cause.

### Findings in loop detection

Only the first was reproduced.

| Finding | Effect | Proposed fix |
|---|---|---|
| A restarted node waits for the repair time also while the plan is still being made | With the largest hub of 600 firms in tiers killed after 0.5 s, the score is 92.5% at 60 s instead of 97.7%. All 24 such runs ended at 97.4% or more | End the wait at a message with a renewal |
| A batch shortens that wait, but does not set its phase there | The node plans a periodic or final batch as a backlog | Expire the wait first |
| `repair_at` outlasts the start of steady trade | Some nodes admit two minutes of invoices outside a batch | Skip it then |
| Reports follow all waiting walks, and a node with a closed payable closes no receivable | The walks of a saturated hub can bounce off one dead end | Reopen payables first |
| A claim's lifetime depends on each node's own hop time | With unequal links, a lost claim excludes an honest link and not the faulty one | Constant times for each hop |
| A suspension lasts as long as the time since the first failure | Two unrelated aborts 300 s apart suspend a link for 300 s | At most double it |
| A claim with the id of a visit is dropped without a release | The node before it excludes an honest link | Send the release |
| `max_planned_sum` is never reset | A batch far below the backlog counts as a tail from its start | Reset it with the tag |

### Changed tests

| Test | Change | Verdict |
|---|---|---|
| A long ring of layers | 400 messages per trustline instead of 240 | It still demands 99% and silence, but the new bound admitted a regression, and was no derived one: six seeds need 370, 428, 404, 347, 362 and 363. It now demands 99% of three seeds, and a mean below 480. That is higher again, and nobody else has checked it |
| Late links and restarts in a huge network | New | Its bound of 10 messages separates 5.4 with the repair time from 33.6 without. Its 90% says nothing about the repair, which raises 96.2% to 96.5% |
| The two hledger tests | They are compiled with the feature `hledger-tests`, which `.ci/run` enables | No test is ignored now |

### Imports

3,379 variants of 62 invoice files and bank statements ran through the previews, and 196 of an accounts file and a workload. Only bank
statements gave wrong results. The second fault was found while fixing the first, and the last was known.

| Fault | Effect | Fix |
|---|---|---|
| A heading such as `Pending transactions` counted only in the first column | The pending credits below it were booked | A status, alone or with a word such as `transactions`, is a heading in any column |
| In a column of text, such a heading continued the row above it | The same | It is a heading too. It stays in that row's text, which is a part of the row's identity |
| The label `PENDING` ended only at a space or a colon | Before a no-break space or in brackets, the credit was booked | Any separator ends it |
| `1041.0` from an unknown payer named no invoice | The invoice was not held | The number's key is looked up |
| `INV-1041-1042` before a second column of text, and a total row below a currency column with an unknown name | A needless question | Both are read |
| The note `200 on 3 Jan` passed | A partly paid invoice was posted in full | A clause with only a date and an amount up to the open one stops the row |

For that note, a warning would have left the wrong debt in clearing, and subtracting 200 would be a guess. A whole number needs a colon or a
word such as `on`, because `417 03/01/2027` is a common reference. `200 loaves on 3 Jan` and a bare `200` pass.

Still wrong: `PENDING` inside HTML tags or colour codes is booked, and `1,041` from an unknown payer holds nothing. Amounts with an exponent
stay refused, because a spreadsheet has usually rounded them.

### Typed payments

The guess was the comparison with recent payments. That is a fifth of the time on a trustline with 667 of them. More went into reading and indexing
*all* trustlines for each request. A payment, the review of its transfers and the look-up of a typed number now read only their own.

A hub with 900 trustlines on six cores of a busy machine, in three alternating runs of release builds:

| Build | Payment, median ms | After 667 payments, ms | Preview of 10,000 bank rows, s | Their import, s |
|---|---|---|---|---|
| 4d469f9 | 3.7, 3.1, 3.5 | 2.9, 4.2, 3.6 | 0.28, 0.32, 0.29 | 2.0, 2.1, 2.1 |
| 28a6c98 | 14.1, 13.6, 11.8 | 16.7, 16.3, 15.6 | 0.93, 1.13, 1.00 | 3.0, 2.9, 2.8 |
| Only its own trustline | 9.1, 10.4, 5.6 | 10.7, 12.4, 9.4 | 2.12, 1.00, 1.06 | 4.1, 2.8, 2.9 |
| Also with fixed query plans | 7.8, 9.6, 6.9 | 10.9, 12.2, 7.8 | 0.84, 1.07, 0.92 | 2.9, 2.8, 2.5 |

- With 30 trustlines, a payment takes the same 6 to 7 ms. The rest is spread over opening three databases, syncs and calls of the engine.
- SQLite 3.55 compiles a cached statement again whenever a key is compared with a bound 0 or 1, as links and namespaces are. Fixed plans
  for the ledger took that from 8.3% to 1.5% of a bank import's profile, which is within the noise of the table. The books keep
  variable plans, because they have partial indexes.
- The first page after many lifts was not profiled again, and is unchanged.

Of the fifth review's findings in loop detection, only the phase of a restarted node is fixed. The three largest: a restarted node holds its excess for 60 to 120 s even while the plan is
still being made (92.5% instead of 97.7% at 60 s); a saturated hub may not reopen a closed link; and with unequal links a lost claim can exclude an honest link for 400 s.

## Sixth review

A model that wrote none of them read the changes since 15a433ea: three proofs, the changed tests, and four changes that move money.

| [Proof](split-attribution.md#three-more-proofs) | Verdict |
|---|---|
| 5203 | Does not hold. [Without the release](unlocked-reservations.md), a debtor's announcement waits for the lift, and the specification allows that. The proof also counts the claim for P3 and not for P2. Open again |
| 805 | Holds if no holder has received the decision. It does not hold for a late holder: the wait of 1 s is a choice, and holding back earlier documents would cost only time. That half is open again |
| 611 | Holds for a firm that knows only its first public key. An owner who knows that it never replaced its key could refuse the forgery, but that is an option |

| Changed test | Verdict |
|---|---|
| 515 with 6 seeds instead of 60 | Weakened: the bug struck one seed in ten. Restored; all 60 pass, in about 9 minutes of CPU time on a busy machine |
| Small new cycles: the median wait instead of the longest | Weakened: the manual promised about 4,000 s. Restored, and listed as [6301](bugs/6301.md) |
| Hops per invoice 4.5 instead of 4.0; held amounts near limits by their mean instead of by seed | Looser, as the price of the new batch rules: 4.10 hops, and up to 4.0% held where 2% was the bound. Each seed now has a bound of 5% |
| The bookkeeping oracle keeps an invoice's earlier bound while an amount is provisional and nothing is clearable | Justified: that lift preceded the news, and the account's bound is unchanged |
| The cut-off check exempts logs that were dated ahead at its start | Justified. That is [806](bugs/806.md), which keeps its failing test |
| The campaign's exemptions for lost entries | Justified. They apply only in the new sets, in runs in which both disks of a trustline are lost |
| A queued hold counts as refused from the sending of the refusal | Justified: the sequencer has decided it by then |
| An initiator's Cancel before its abort; announcements that outlast credits; invitations that change no terms | Deliberate and documented. The bookkeeping oracle lost an exemption |
| Tokens for each route, 5101, the lost claim's exclusion, settlement times, lies of holders | Moved or rewritten, and as strict |

| Change | Finding |
|---|---|
| The initiator's Cancel | [803](bugs/803.md) is not fixed for a clone that catches up after the reveal. Open again, with a test |
| The dropped tail | No saved entry is dropped. The sequencer answers only once its confirmation is durable, and each run of the follower has new nonces (`refusal_on_another_disk_drops_no_saved_entry`). Not tested: the note after the drop is left out once the sequencer's quota is used up |
| A slow node's takeover | It only releases a claim, before any reservation |
| The debtor's reports | No counterexample by reading. The new rules lower the clearable amount, apart from the documented end after 20 days |

## Seventh review

A model that wrote none of them read format 9, the changes of recovery and of write timing since 9f61b21f, and the changed tests. It tried the storage on real nodes,
and the outbox in the simulator.

| Finding | Cause | Test of the fix |
|---|---|---|
| Two queries with `sqlite3` made a node refuse an intact ledger | The second left an empty WAL, and only a missing one counted as another SQLite's checkpoint | `query_by_another_sqlite_is_no_damage_and_hides_none` |
| A withdrawn invoice was saved, although two of three holders had the withdrawal | A replaced list of holders was stored only while a document waited. The third holder returned the invoice later | `former_holder_does_not_undo_a_withdrawal_` |
| A bank row passed the invoice that it named, and so paid another one | The names were checked only after a rejection, and no unknown invoice refuses a bank row | `bank_payment_does_not_pass_` |
| The peer's queued invoice was refused, although a higher limit was queued for it | A change that waited for holders counted as blocked, and so was not reported to the peer | `invoice_of_the_peer_does_not_pass_the_waiting_limit_` |

The last fix has a price: while a higher limit waits for holders, so do the peer's documents.

| Trial | Result |
|---|---|
| `SIGKILL`, `ENOSPC` or `EIO` at a write, sync, truncation or deletion during the conversion of formats 5 and 8 | Of 706 runs, the fault ended 398. Each next start had format 9, the same balances and invoices, and a backup that succeeded |
| A ledger of 27 MB on a filesystem with 50, 120, 150, 180 and 230% of that free | The node starts twice in each case. Only the last has checksums |
| 25 backups by another process during the conversion, invoices and kills | Each restores, and the result can be backed up |
| Four earlier programs started on format 9 | Each refuses it, and the current one opens the ledger afterwards |
| Deferred `settle` entries and uploads, by reading | They move only the start of a transaction or an upload. Replies and messages still wait for their sync |

Not tried: a power loss, Windows, and a hosted export. Three documented outcomes were reproduced: `wal_checkpoint` by another program counts as damage, a new
invoice can use the limit that a waiting one needs, and a second rollback loses a withdrawal that no holder has received.

| Changed test | Verdict |
|---|---|
| 801 (three cases), 804, 805, 7652, 7654 and 7751 are no longer expected to fail | As strict, with the same faults and more cases |
| 7552 changes bytes of the file instead of a setting | Wider: it covers every page, by the header's bytes and each 13th of the others |
| The bills and statements of ledger versions 9 and 10 | Justified. No changed expectation pays or clears more than before |
| The known seeds of 515 and 516 | As strict: the bound and the searched range are unchanged. Seeds 11,002 and 11,009 are no longer run |
| `old_disk_does_not_resume_a_run_whose_file_it_has_lost` interrupts later, and lets a log grow | Easier alone. `undetected_rollback_to_the_middle_of_a_run_pays_no_bill_again` has the case without growth |
| `finishes_an_interrupted_run_once_its_suppliers_have_answered` replaces the test of resuming | As strict: it compares what all files pay of each bill |
| The check of the promises | Looser: 360 s of faults instead of 400, exports compared as sorted lines, and a round with two lost disks is skipped unless its trustline is idle. Stricter: an amount that stays provisional fails |
| The check of upgrades lets a clearable amount rise by the opposite side's holds | Looser, with a reason in the rules of 0.4.0 that the reader did not verify |
| The simulator's sums of open items, and the test with Pebble | Equal. CI runs that test with all features |

## The time of the tests

The goal was 10 minutes on two cores, which is 20 CPU minutes. It is not met. Each test of `cargo test --workspace` ran in a process of its
own, and its CPU time includes the nodes that it started. Other work kept all 32 cores busy, which slows the same code by a varying factor of up to 2.

| CPU minutes | Before | After |
|---|---|---|
| The simulator's 510 tests | 85.1 | 53.2 |
| Real nodes and the bookkeeping model, 350 tests | 8.6 | 8.5, on two cores |
| All other tests | 0.4 | Not measured again |
| The build of the workspace's crates, without dependencies | About 36: the whole run less its tests | 34.6 |

| Change | Gain by itself |
|---|---|
| The tests of bugs 515 and 516 try their known seeds one by one, and start the parallel search only if none misses | 1,213 s to 52 s. The search had started a run on each core, so two cores gain far less |
| The checker sums the open items without three lookups for each. The sum was half of a profile | The test with 20,000 open invoices: 145 s to 4 s, with the next row |
| `opt-level = 3` without debug assertions, for the core and the simulator | 40 seeds of the campaign, alternately: 6.7, 5.3 and 6.1 s against 4.7, 4.3 and 4.5 s. The simulator's other tests: 62.5 to 52.3 minutes |
| Also without incremental builds | 3.9, 3.9 and 4.4 s. Not taken, because each edit would rebuild its whole crate |

A first pair of runs showed a factor of 2.4 for the build settings, which was noise.

What remains is simulated traffic. In the profiles of ten of the longest tests, no function has over 6%. Three tests take 20 of the 53 minutes: the
60 large networks of bug 515, `false_initial_levels_do_not_stop_the_other_firms` and `ordinary_histories`. Only fewer seeds or smaller networks would meet the goal.

On two cores, all tests of real nodes pass. They take 13.0 minutes with the default of two threads, and 6.5 with `--test-threads 4`, because they mostly
wait: their CPU time is under 7 minutes. The run also showed that one test needed Pebble, against the README. It now has the feature `pebble-tests`.

## The size

The limit is 115,000 lines of Rust. A search for what can go without losing behaviour found about 90 lines, so the limit is not met.

| Search | Found |
|---|---|
| Each public function and constant marked `#[deprecated]`, so that the compiler lists all its uses in all crates | Four functions without a use, and two that only tests used, are removed. Five more serve only tests, and stay |
| The same for public fields and variants, except the API's types | None that was removed: those with few uses are encodings, errors or deserialized input |
| Functions that share at least 45% of their token sequences | The log in memory of both planners' tests, and three helpers that format a date. Each exists once now. The other pairs are routes with their OpenAPI attributes, or have a few lines |
| `Statistics` in the core and in the API | One type now. The earlier reason for two has gone, because `ledger` depends on `utoipa` |
| Wire versions before 0.4.0 | A check of ledger version 3 before a relay's shutdown notice, which is removed. The protocol name of 0.1.0 stays, because it tells that owner to upgrade |
| Switches that are off by default | Three options of `testnet` and the relay's setting. None is an experiment that lost |

Seven import cycles between files are also removed, by moves only.

| Crate | Product | Test tools and benchmarks | Tests |
|---|---|---|---|
| `simulator` | 0 | 8,826 | 13,157 |
| `sinbrook` | 4,872 | 1,081 | 12,507 |
| `ledger` | 12,252 | 95 | 1,974 |
| `reports` | 8,314 | 0 | 2,679 |
| `formats` | 7,565 | 0 | 2,069 |
| `service` | 8,519 | 0 | 44 |
| `reconciliation` | 5,812 | 0 | 1,376 |
| `store` | 5,069 | 113 | 1,049 |
| `engine` | 5,534 | 0 | 485 |
| `protocol` | 5,686 | 0 | 233 |
| `discovery` | 5,126 | 0 | 229 |
| `testnet` | 0 | 4,294 | 228 |
| `server` | 3,925 | 0 | 33 |
| `lift` | 1,868 | 0 | 905 |
| `connectors` | 2,110 | 0 | 24 |
| `host` | 1,667 | 0 | 37 |
| `platform` | 1,180 | 0 | 101 |
| `client` | 997 | 0 | 0 |
| `sqlite` | 561 | 0 | 62 |
| All: 132,658 | 81,057 | 14,409 | 37,192 |

Comments are 13,700 of these lines, and empty lines 11,800. The product alone is far below the limit. To meet it, 17,700 lines would have to go: more than
the simulator and `testnet` without their tests, or nearly half of all tests. That is a choice of scope, and no clean-up.
