# The model test of statements

## Problem

The design's model had one account, no files, and one author for its rules and its oracle. The ledger, the import planner and the payment planners were then
written by three authors, and each tested its own part. `crates/sinbrook/tests/model` tests them together, as an owner uses them.

## Method

Three firms trade in a loop, some also in both directions. `world.rs` draws the true events, with few distinct amounts, late and misallocating bookkeepers,
duplicates, third-party payers, returns and refunds. `owner.rs` turns them into CSV files and API requests, with all three sources and changes between them,
old and partial exports, announcements, disputes, approvals, the debtor's payables and debits, and a creditor that falsifies exports. `oracle.rs` learns the
true content of each accepted input. These three use no code of the product. After each request the test checks that:

- the clearable amount of each account and of each invoice is within what the inputs have shown;
- the set-offs since the last check were within it too, also those that follow an absent peer's return;
- a killed import has made no more clearable than was allowed before or after it;
- the balance is exact whenever the sources are current, and within its limit. At the end it is the true debt less the lifts of the log.

| Back end | Real | Simulated |
|---|---|---|
| `memory.rs`, 36 days | Parsers, planners, ledger | Service layer and outbox. Each edge gets random cancels, restores, aborts and unlocks. A kill drops the rest of a plan. A restore loses only the numbered exports |
| `processes.rs`, 24 days | Three nodes, their APIs, their own lifts, `SIGKILL` at a chosen write, old backups, empty disks | The clock, and `fsync` |

```sh
SINBROOK_MODEL_FIRST_SEED=1000000 SINBROOK_MODEL_SEED_COUNT=5000 cargo test --profile profiling -p sinbrook --test model in_memory -- --nocapture
```

A count of 1 prints the history. A history on processes does not repeat exactly, because keys and timing vary.

Taking the oracle's set-offs from the product is deliberate: predicting them would need a copy of the allocation rules. The final balance is checked against the
log's lifts, which do not come from the same report.

## What it found

| Defect | Histories | Fix |
|---|---|---|
| A typed credit paid the *opposite* account's credit, as in 0.4.0. No notice or index had that, so a later statement brought one credit back and the balance stayed wrong | About 1 in 200 | Only a set-off joins the accounts |
| After that fix, two opposite credits cancelled in steps of their difference, one entry each. The ledger's property test found it | 1 of 28,000 runs | Typed credit is no longer deducted from the opposite credit |
| A credit note that a limit had refused was later answered as saved, and never booked | 1 of 1,500 | It counts as absorbed only if a statement has its day. Another tester found it too |
| A queued decision about a bank row was refused, because an earlier queued payment had ended the announcement that it quoted | 1 of 5,000 | Such a payment ignores the ended announcement |
| On an account without a posted day, other money that closes the announced invoice ends the announcement while its transfer is on its way | 3 of 1,500 | Bug 5301 |
| The debtor announces one part payment of an invoice and reports another as a debit. A false export deducts only one, which counts for both reports | 1 of 32,500 | Bug 5302 |

Bugs 6104 and 6105 appeared in 35,000 seeds once the oracle was strict. It had forgotten a debtor's report on a typed account at the next credit and after
14 days. A second reader removed that, and two more excuses: a dispute now ends only once its credit is reported, and an unlocked lift excuses only its own amount.

The oracle or the owner was wrong in these cases:

- A typed invoice is posted with `books` whatever its date, unlike a row. It is not clearable, and the next export closes it, so the balance is exact only from then on.
- A dispute lowers the account's bound only as far as that bound has its invoice: not if no export lists it, and not by what a false export has added.
- A payment of several invoices bounds each of them only while it is pending. This was so from the start, because a source may allocate it in another way.
- An export that omits an invoice dated after its posted day has not lowered it, so a later listing needs no approval (4 of 32,500).
- A lift on processes can precede news of the same day. If no other debt is clearable, its provisional amount then pays the invoice of that news (seed 700000013).
- A refund that is recorded from its bank row has another number in the books. An export that lists it, but attests an earlier day, leaves both in the balance,
  and the first is excluded. A new invoice of that amount would give the same inputs. The next export closes it (seed 600009585).
- The owner matched a question to the wrong one of two equal events, and recorded an import's own pending credit.

## The ledger's open limits, as a second reader

| Question | Result |
|---|---|
| Why did the property about `awaits_set_off` have to be relaxed? | It hid a wrong label. An unlocked cancel takes from the creditor's limit, and that part fell through to the last cause (3 traced states, all of this kind). It is `reserved` now, and the assertion no longer excuses reservations |
| A creditor can lower its stated credit without approval | A fault only if the debtor has a daily approval limit, which this bypassed; otherwise a new invoice does the same. It now counts against that limit. Requiring approval always would ask about each prepayment, whose invoice no export ever lists in full |
| No list shows a late invoice that a credit note has closed | A fault. The list of invoices shows it as `excluded`, and a statement ends the exclusion |
| A statement's credit is never negative | A fault: a true export left a wrong balance. No item could take the difference, so such a statement is refused with its cause |

## Results

**On ledger version 10, 99,999 of 100,000 fresh seeds pass in memory, and all 1,000 on processes.** The failure is bug [8101](bugs/8101.md), which version 9 has too. The seeds start at
2,200,000,000 and 2,300,000,000, and the build had the rules of 6bf7744e. In memory, 32.6% of the debt is clearable and 25.5% of the volume is set off, as in the
table below. The processes had 1,582 kills, 454 restores and 302 empty disks.

**On the rules of ca6a4d82, 100,000 fresh seeds pass in memory and 1,000 on processes.** A history takes about 50 ms of CPU. With the strict oracle
and the final ledger, 55,000 seeds in memory found bug 6106 and one error of the oracle, and 1,000 on processes another. After that fix, 15,000 more found a needless
question (see bug 5101). The final seeds start at 1,000,000,000 and 1,050,000,000 (25,000 each), at 1,400,000,000, and on processes at 1,300,000,000. The table has earlier runs, with the lenient oracle.

| Run | Seeds | Failures | Requests | Kills; restores; empty disks; absences | Clearable, % of debt | Set off; by lifts, % of volume |
|---|---|---|---|---|---|---|
| Memory, from 1,000,000 | 15,000 | 1: the refused queued decision, since fixed | 1,207,958 | 21,201; 9,940; 6,722; 17,661 | 33 | 26; 16 |
| Memory, from 2,000,000 | 32,500 | 5: bug 5302, and 4 errors of the oracle, which pass since its correction | 2,622,565 | 45,452; 21,096; 14,058; 38,065 | 33 | 26; 16 |
| Processes, from 1,000,000 | 1,000 | 0 | 90,912 | 1,840; 462; 297; 805 | 34 | 16; 10 |

On commit 27c78101, which has all changes to the planners, 35,000 further seeds from 88,000,000 pass in memory.

The fix of the queued decision entered the run on processes about halfway. The oracle detects each of the 13 mutations in `mutations.rs` within 30 seeds.

Item 3, with the assumed payment days of the design, weekly exports, no report of the debtor and 1,000 fresh seeds of 180 days: 0.16% of the volume is set off
on invoices for which a transfer has left the debtor, against 3.42% without windows, and 86% of that volume clears. With ledger version 8 and 300 fresh seeds, these are 0.23%, 2.63% and 87%.
Lifts are drawn on about 27% of the days.

## Limits

- The payment days and all rates are assumptions. The files have one layout each; e-invoices, camt, exclusions by payment method and peers of 0.4.0 are left to the scenarios.
- Limits bind only in histories without faults, and disks are replaced only while no document is queued. Otherwise the owner would not know what is booked.
- The debtor's list bounds the account by itself, not together with the creditor's: two statements can still hide each other's credits.
- Parsing takes 70% of a history in memory, about 1 ms per file, of which a third built the automaton of the CSV reader for each separator.

## The reproductions of earlier bugs

The 143 scripts that reproduce the bugs of earlier releases ran on real nodes of the same build. They use the commands of 0.4.0, and a model ported them.

| Result | Scripts | Notes |
|---|---|---|
| Pass with their own assertions and steps | 103 | With the default source `typed`, a bank statement books nothing, so those about bank rows prove little |
| Pass after a port | 33 | They include all that restore a backup. A port chooses a source, finalizes, or checks the clearable amount instead of a hold. Four files are posted at their totals, and only their clearable amounts are checked |
| Obsolete | 6 | Three change terms by an invitation. The others need `transfers.sqlite`, the hold of a short payment's remainder, or a dispute that waits for a lift |
| Fail | 1 | A return that names no firm and no invoice is reported and not listed, so the debt stays too low until the owner issues an invoice. The manual states that limit |
