# Stated open amounts in the ledger

## Problem

The design of statements came with a model of one account: a vector of invoices, with the clearable amount computed again after each
entry. It had no limits, disputes, two-way trade, reservations, dishonest peer or migration, and its five corrections for those were
untested. The ledger must answer "what is clearable" at each reservation, with a state whose size does not depend on the invoices.

## Structure

Each invoice row carries its bounds, and the account keeps one total for each cause, so the clearable amount and its explanation read no row.
An entry that concerns all invoices (a statement, a posted day, a source, a closing window) reads them once and writes those that differ.
An account that has had no such entry has no account record at all. The alternatives were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Evaluate windows and expiry from the clock at each query | A scan for each reservation. Now an account has a review date, from which it counts as zero until a `SetOff` evaluates it |
| A statement that creates its new invoices | The books identify an item by its entry. New invoices precede the statement instead, each with its own result |
| One submitted statement that the replica expands into parts | The outbox, its replies and its window would need a one-to-many case. Parts are ranges of number hashes, so each is a document and compresses by itself |
| The base statement's hash in a difference | The digest of the resulting rows proves more, and also identifies a repeat whose logged form differs |
| A decision entry that books its question | A payment or invoice with the question's number does that atomically, and stays an ordinary item that can be named |
| The importer subtracts the set-offs after S | The statement could not wait in the outbox. The ledger keeps an index of set-offs |

## The five corrections

| Correction | Result |
|---|---|
| 1. The creditor controls P and increases | Kept. A future P is refused. One field, the approved amount, replaces "lowest stated open"; a closed invoice needs no row, since reopening approves nothing. Rows have no due date, so no later one needs approval. "An announcement lowers `payable` for good" needed no second mechanism: the hold stays, and once its day is posted shrinks by what the source has taken off its invoice |
| 2. A statement can erase a dispute | Kept, but not by number: the row outlives its remainder. Deducting only an *omitted* invoice's dispute was too weak, since a creditor can list it with 0.01. The excess over the remainder is deducted |
| 3. Two-way trade | Kept. A cancel also leaves to the bilateral set-off what that can take |
| 4. Limits | "Hold the excess" would put the balance above the limit, which breaks P2. The excess is one signed amount *outside* the balance, and a `SetOff` admits it. The same amount serves listed invoices, bank overpayments and late commits |
| 5. S as a log index | Kept. It must also cover set-offs from before the upgrade, which forced the [conversion by replay](provisional-amounts.md#conversion) |

The design's "booked credits after P become pending" at a change to `books` needs an index of payments. One date does as much: nothing is clearable until
P reaches the last of them.

## Checks

The model's generator and oracle ran against the real ledger, through an adapter that is not in the repository. Lifts were provisional, limits did not
bind, and trade was one-way. An announcement that the ledger refuses was sent as the debtor's bank debit. No balance was ever wrong. The bounds were:

| Ledger | Histories with reported debt clearable |
|---|---|
| First version, which passed all of my own tests | 78 of 2,000 |
| With fixes 1 to 3 | 0 of 4,000; then 2 in a run of fresh seeds that I stopped early |
| With 4 and 5 | 2 in another such run |
| With 6 and 7 | 0 of 102,000 fresh seeds, with 1.4 million set-offs |

All seven were my own departures from the model, and each had looked safe:

1. An announcement's shares fill its invoices in order. If an unrecorded payment has paid part of the first, the last one's share is too small.
2. An announced invoice may be unconfirmed or capped, and then the money pays another one.
3. I let a debtor's debit on a typed account expire after 14 days, since such a creditor need never post a day. One that posts may lag longer. Only an account without any P has that expiry now.
4. The fix of 1 skipped an invoice that was excluded at the time.
5. The model posts a covered invoice at zero, so its later listing is an increase. The ledger skips it, so an older export through the same day brought it back as new.
6. With the fix of 4 I bounded an announcement by its invoice's remainder. A return can raise that while the money is on its way.
7. I stopped counting the credit on a late invoice once it was closed, since no list shows it then. Now only a payment that names it has that effect. The
   adapter had booked credit notes as payments, and that was corrected too.

The clearing window, on the real ledger with the model's assumed payment days (1,500 histories; daily / weekly imports):

| % of set-off volume | Paid by transfer | Beyond the true debt | Volume, % of no rule |
|---|---|---|---|
| `books`, no window | 2.32 / 6.92 | 3.31 / 3.70 | 100 |
| `books` | 0.28 / 0.27 | 0.22 / 0.15 | 79 / 82 |
| `bank` | 0.42 / 0.54 | 0.35 / 0.37 | 79 / 78 |

`random_entries_keep_the_invariants` covers what the model leaves out, but checks only consistency: totals against rows, events against remainders, P2,
equal ends, and that a refusal changes nothing. Its first generator reserved only 12 restores in 256 runs, so each run now omits a random set of document kinds.

## Limits

- Two statements can hide each other's credits, as in the model: 54 of the 25,411 histories with both exceeded what the two show together.
- The first statement after typed payments may allocate them differently. Each invoice that it raises then needs the debtor's approval.
- On an account without any P, a debtor's debit that names no invoice protects for 14 days only.

The [model test](statement-model.md) ended three further limits, and found one more.
