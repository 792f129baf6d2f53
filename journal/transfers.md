# One record for each bank transfer

## Problem
An announcement, a typed payment, a statement's row and `import --settle` each recorded a transfer, and recognized the others by
amount, date and number prefix. Invented files showed one transfer booked twice, two equal transfers booked once, and returns that
were ignored. The log could not tell them apart, because it kept only a row's value date and amount.

## Options
| Option | Result |
|---|---|
| Only a hash of the row in the payment's number | Not built. It cannot remember a second view of a transfer, a dismissal or a debit |
| The rows in the shared log | Not built. The peer would see account numbers and other payers |
| A table of the ledger's database | Not built. Peers restore a lost ledger, but not the owner's decisions |
| A second store that is written first, and the hash in the number | Chosen. The log stays the only truth about what is booked, so the stores need no common transaction |

## Decisions
- **A comparison has three results.** Statements of different formats share no identifier, so comparing content cannot be avoided. The
  rules are in one file, and a doubtful pair is held for the owner. Their thresholds are estimates, not fitted to real statements.
- **A lost payment is listed, not issued again.** The store cannot tell a crash from a withdrawal.
- **The holds of an invoice count together.** One hold for each transfer does not work, because a payment ends the oldest hold on its invoice.
  See `transfer-conservation.md` for when they shrink.
- **The creditor can end an announcement without a payment.** Otherwise an announcement that follows its statement could only be booked twice or
  wait for the payer. A payment of 0.01 could already end it, so this gives the creditor no new power.
- **Two payments that are typed in the same way are distinct.** A question for each would break every standing order that an ERP posts.

## What the property test found
It runs real nodes, and an owner who answers truthfully. It found no transfer booked twice, but three faults with returns, of which the
first 30 seeds showed only the first. Seeds 0 to 439 pass with the fixes.

- A typed payment was not linked to its returned credit, so the return restored no debt.
- A credit that might be a duplicate was not paired with its return.
- A debit stayed unlisted if a CSV file showed it first, and only the camt file marked it as a return.

In 12 imports of 2,000 rows with SIGKILL at a random time, a repeat always gave the right balance. Four were cut between two payments.

## Cost
A build without LTO against the release build of 0.2.0, on a shared 32-core machine at load averages of 17 to 41. The rows with ranges
alternated three times, and the others ran once. Memory is the node's peak since its start, after the repeat.

| Statement | Release | Import | Its CPU time | Repeat | Memory | A typed payment afterwards |
|---|---|---|---|---|---|---|
| 10,000 rows, 15 trustlines | 0.2.0 | 5.2–7.8 s | 3.8–4.2 s | 0.6–0.8 s | 36–45 MB | 2–6 ms |
| | New | 3.2–3.8 s | 1.8–2.3 s | 0.7–1.2 s | 76–113 MB | 17–23 ms |
| 100,000 rows, 15 trustlines | New | 28 s | 22 s | 8.7 s | 605 MB | 128 ms |
| 10,000 rows, 300 trustlines | 0.2.0 | 2.2 s | 1.6 s | 0.8 s | 37 MB | 3 ms |
| | New | 3.0 s | 2.3 s | 0.9 s | 110 MB | 7 ms |

- 10,000 equal rows for one invoice take 3.1 s, and 100,000 take 34 s. Each row is compared with at most 64 neighbours by amount and date for each invoice.
- An import keeps the nearby transfers of one trustline in memory. Four files of 100,000 rows for one customer within three days reached 1.6 GB.
- A typed payment reads its trustline's payments of 45 days, and waits for a running import. A batch does that once.
