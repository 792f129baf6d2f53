# The model test of payments and imports

## Problem

Each round fixed the examples that it was given, and each fresh test found as many again. `transfers/property.rs` draws only bank
rows and typed payments of posted invoices, answers truthfully, and interrupts nothing.

## Design

`crates/sinbrook/tests/model` draws a history from a seed: the true accounts with one customer, and what the node is sent. Two real
processes run it. `main.rs` lists the variables. The oracle imports nothing of the product; the harness uses its HTTP client and
its readers of the settings and the key.

| After | Invariant |
|---|---|
| Each step with a present peer | What is clearable or newly set off is at most what the messages leave, for each invoice and in total |
| | The debt is at least the posted totals less each sent event once, less what the owner has wrongly recorded |
| | The bank rows have lowered the debt or are open. This compares sums, so opposite errors can cancel until the end |
| Truthful decisions | The debt is the true one, no transfer is open, and a repeat of all statements changes nothing |
| A last export with `release` | No hold is left, except that of a remainder of up to 5%. The debtor releases unconfirmed announcements |
| Every fifth seed, a plain month | No row is open, held or refused, and no request needs a decision |

| Choice | What lost, and why |
|---|---|
| A preloaded library sets the date | With one real date, all imports fall on one day, and no rule about weeks is reached. It replaces a function of the vDSO, so the test exists only on x86-64 Linux, and needs a writable `/proc/self/mem` or vDSO |
| It also advances the boot clock | A step of only the wall clock ends the connection. 100 seeds took 12.7 s, and 8.8 s with both clocks; one run each |
| A kill or a disconnect follows a SIGSTOP at a numbered write | A delay would hit another point in each run. The order of writes between threads still varies. Two runs of 100 seeds gave the same failures and the same count of questions |
| Each seed has its own pair of nodes | Many trustlines on one pair would share its date and its faults, and could not be reduced alone |
| The bounds use the reading of the messages that leaves the most debt | The truth as the bound fails on inputs that an ordinary history also produces |

About half of the first reduced failures were errors of the model's owner, such as `duplicate` for a question that named other money,
or the dismissal of a row whose invoice the node had posted in full. The owner now reads the message and the posted amount.

## What no program could tell

| Left out | The other truth with the same inputs |
|---|---|
| A statement that is made between two equal payments of one day, in a format without identifiers | One payment in two files (314) |
| A typed payment without a date that is only a part of a deduction, or whose export had no totals | A new payment |
| The bound counts a dated event as part of an export's reduction if it fits, up to 5 days after the import | The export has that event |
| It counts an announcement, an undated payment or a receipt as an equal payment that came by another route | They are one payment |
| That includes a payment that is known only without a date, and a receipt over 10 days from its true date (seed 806147) | The payment is that receipt. The same requests result, and no input has the true date |
| It counts two consecutive receipts of one day as a payment of their sum that has no receipt | The accounting program has split that payment |
| The last export may post a paid invoice for what the owner has wrongly recorded without invoices | That payment has paid this invoice |
| After a restore it forgets the later bank rows, and the outbox is emptied first | The disk had the only copy |

## Open bugs that the seeds leave out

`SINBROOK_MODEL_STRICT` includes them. `bugs.rs` or `open_bugs.rs` has an expected failure for each. The exclusions are wider than their
bugs. The other open bugs have none, so fresh seeds still hit them.

| Bug | Exclusion |
|---|---|
| 243 | An import's hold may remain if the node has applied credit to another invoice than the accounts do |
| 378 | A typed payment that an export without totals has deducted gets its date |

## Not covered

Loops (set-offs are bilateral), exported set-offs, bank charges, discounts, other payers, a second customer, a second return, and peers
of earlier releases. `transfers/property.rs` stays, because it has charges and other payers.

## Results

Dev profile, 8 shared cores of a loaded machine, data in `/dev/shm`. The 100 default seeds and the reduced histories take 15 to 20 s.

| First broken invariant | 992c475, seeds 0..200 | 4f3de04, seeds 200000..210000 |
|---|---|---|
| Money is booked twice | 16 | 25 |
| Paid debt is clearable, in total | 10 | 28 |
| A paid invoice is clearable | 8 | 24 |
| The final debt is wrong | 6 | 18 |
| A repeat has an effect | 0 | 11 |
| A hold is left over | 2 | 9 |
| A bank row is lost | 3 | 4 |
| A file is refused | 2 | 0 |
| The creditor's process was gone during a fault (seed 209320) | 0 | 1 |
| All | 47 (23.5%) | 120 (1.2%) |

Both runs had further exclusions, and precede further fixes of 237, 243, 248 and 347. The old release's failures were not reduced, so only their invariants are known. The 10,000
seeds took 740 s, raised 34,483 questions, none in a plain history, and 1,053 of them ended early at the exclusion of 347.
Their failures were not reduced; the next section does that for a fifth of the seeds.

The model found bugs 242 to 245, 247 to 249, 360 to 364 and 366, and remainders of 237 and 347.

## Second reading

Another model reviewed the test, removed the exclusion of 347, and ran the seeds 200000..202000 on 3d13ece, with 2 s for background
holds and without the exclusion of 395. 33 failed (1.65%), and all were reduced.

| Cause | Seeds | Bugs |
|---|---|---|
| Money is booked twice | 8 | 390 to 394, 396 |
| A paid invoice is posted | 4 | 395 |
| Paid debt is clearable | 11 | 265 to 271 |
| A return is not restored, or a hold is left over | 2 | 397, 398 |
| The model was wrong | 4 | Two equal rows with one return (200836, 201636), a booked row that it gave to the wrong one of two equal payments (200761), split receipts (200443) |
| A hold comes late | 2 | A row is read between a restore and the catch-up. Its invoice is held only some seconds after the catch-up (200118, 201986). No set-off was shown in that gap |
| It passes on a later commit | 1 | 201354: two named payments ended the holds of open transfers. 20 runs passed |
| Not traced | 1 | 201572: 10 too much is clearable, after 17 steps |

Seed 209320 passed 324 runs, so the exit of its node has no known cause. The test discarded the node's log then. It now fails with the
exit status and the log.

Weaknesses of the oracle that remain:

- After a fault or a restart, each later check of that history waits for holds. It counts a set-off in that time, but no gap without one.
- After a wrong decision about a payment or a return, the owner issues an invoice for what is missing, which hides a wrong debt up to
  the returned amount. Until b6fc084 it also did so after the return of any deducted payment.
- `correct_deductions` accepts any subset of events that explains a posted amount, so only the final debt shows a wrong choice (394).
- A request's own holds are checked at once, without a wait. A seed whose holds only follow in the background would depend on timing.

For CI, a left-over hold now gets 30 s instead of 1 s, and at most 48 histories run at once. A lock ends the race between a late SIGSTOP
and the last SIGCONT. The boot clock no longer gets the offset of the first day, which is negative from 2031. An expected failure names its
invariant, and 12 of those that are checked at once also failed after a wait of 8 s. A failing seed is reduced only on request, because one
reduction took 6 minutes.

On 8 overloaded cores, the default seeds passed 20 runs with equal counts of questions, and the reduced histories 12 runs. The whole test
also passed on 2 loaded cores.

After the corrections and the fix of 396, 24 of the same 2,000 seeds failed, with 8 s for background holds. Three were new: 200784 is
bug 272, 201736 is bug 269, and 200013 is a race of the model that remains. A review in the background can release a hold between a check
and the next request. The oracle then counts that set-off as one that followed the request. It needs a bill, and a transfer whose
hold moves. Seed 200013 passed when it ran again.

## After the rule for attribution

Near 57c1480, without the exclusions of 247, 249 and 395, 10 of the seeds 310000..312000 failed in one run, with 5 s for background
holds on an overloaded machine. They were not reduced.

| First broken invariant | Seeds |
|---|---|
| A hold is left over | 311303, 311359, 311607, 311971 |
| The final debt is wrong | 310793, 310828, 311592 |
| Paid debt is clearable | 310872, 311446, 311852 |

The 2,000 seeds raised 7,599 questions, none in a plain history. More refusals alone did not lower the rate of failures: the owner
then issues the invoice by hand, which needed a hold of its own (279).

Seed 701939 failed in two of three runs, and has the pattern of the race of 200013. Its history up to the failing step passed five
of five runs with two restarts before that step, which give the review time.

[Bug 2102](bugs/2102.md) has the latest run of 10,000 seeds.

## Corrections after bug 2102: wrong final debts

| Seed | Error of the model's owner | Correction |
|---|---|---|
| 806052 | Of two equal rows, it recorded the halves of one under the references of both payments, and then recorded only half of the other | It takes the rest of a row for the same payment as its first part |
| 806236 | Of two equal rows, it took both for the payment that was not returned, because `returned` is not offered for a possible duplicate. So it denied a true duplicate | It also reads the return in the message |
| 800176 | Of two equal rows, it recorded the returned one and dismissed the other. It confirmed a return that named the dismissed one. Nothing in the statement tells the rows apart | It dismisses that return, and restores it by hand |
| 806018 | It wrongly called a credit a part of a deduction, which then had no room for the returned payment | That is a wrong decision, after which it restores the return by hand |
| 800911, 801342 | It expected `--release` to end the hold of a receipt on the invoice that it had issued by hand for a return. The export lacks that invoice, as it would if the receipt had paid it | It releases such a hold by hand |
| 800553 | It recorded a payment twice, and dismissed an equal one for another invoice to make up for that. The export rightly holds that invoice | That invoice may keep an import's hold of exactly the surplus |

## Errors of the model that remain

| Seed | Error | Correction, which is not made |
|---|---|---|
| 803364, in about one run of four | The race of 200013. A background review releases an excess hold while `set_day` waits, and the set-off follows. The next statement already finds nothing open of that invoice, but the oracle counts the set-off as later than its rows | Read the view again after `set_day`. That narrows the race, and does not end it |
| 901161 | The owner records a row twice, and dismisses an equal row of another invoice to make up for that. The debt is right, but the bound of that invoice still counts the dismissed row, whose money the ledger has applied to a third one | Add such a payment to `unnamed_events`. The seed passed with that, in one run |
