# Connectors

## Problem
With `books`, the owner attests S, the last booked set-off. If S is too low, set-offs are subtracted twice; if it is too high, debt returns.
A connector must find S, and book each set-off once although Tryton has no idempotency key and either side can crash or return with an old disk.

## What says that a set-off is booked
| Option | Result |
|---|---|
| A log of steps on the node | Rejected. An old disk repeats them, and it misses a bookkeeper's reversal |
| The export's number in the move | Rejected. Numbers are local, and an old disk gives one to other content |
| The notice's number | Not enough. A notice can grow after its day, when an entry arrives late |
| The notice's number and its last log entry, on each line | Chosen. Both follow from the log, so any disk computes the same. The lines of a reference must add up to the notice by account and invoice, which covers reversals, duplicates and edits with one rule |

A reversed set-off is not booked again by itself: the bookkeeper may have replaced it by an entry without the reference. The run stops instead.
What was read back is recorded as an export. That bounds the comparison to 90 days, and lets files continue after the connector's removal.

## Exactly once without a key
Searching before `create` leaves a window for a call that has timed out, or a second copy of the node. So the connector creates a draft, reads again, and posts
only a draft that it saw alone. Drafts count for neither the statement nor S, and leftovers are deleted.

## One state of the books
`amount_to_pay` ignores a posted line until it is linked, and ignores unapplied payments. So open amounts are summed from the same move lines that give S,
and a set-off's line counts for the invoice that it names before the link exists. Invoices need a second call, so all is read until two readings are equal.

## The posted day P
| Option | Result |
|---|---|
| Yesterday | Wrong whenever the bank is not booked daily |
| An attested delay alone | It keeps attesting while the bookkeeper is away |
| The last line on a bank account | Wrong. A firm books its own transfers before it sees the statement |
| The earlier of the delay and the day before the last receipt | Chosen. A receipt is known only from a statement. It is [taken for each bank account](connector-matching.md#evidence-for-the-posted-day), and the delay stays an attestation |

P thus lags, and a statement closes omitted invoices only up to P. So recently paid invoices are listed with zero.

## The directory
| Option | Result |
|---|---|
| A manifest with S, P and checksums | Sound, but it needs a script, which could call `sinbrook import` as well |
| A report of the clearing account beside the open items | Two files are two states, and each program lays reversals out differently |
| Turns: no import between writing a file of set-offs and the first export of a day after its move to `booked` | Chosen. The time of the move is the modification time of `booked`, by the clock that dates the exports, so the node stores nothing |

The day in the file's name makes a copied old file harmless. A cut at a row's end is [detected only in part](connector-matching.md#cut-exports).

## Credentials
Local settings go into backups and to the holders, so the settings are a private file. It has no progress, so losing it costs one new set-up.

## Xero
Paths, fields and types are from version 21.0.0 of `XeroAPI/Xero-OpenAPI`. PKCE and the tokens' lifetimes are from Xero's guide and FAQ. The 6 minutes of an
idempotency key, the rate limits and the scopes are from third parties: the specification still lists `accounting.transactions`, which new apps cannot request.
Nothing was checked on the live service. The filter on `Reference` is not an optimized one, so Xero may refuse it above 100,000 payments.

| Exactly once by | Result |
|---|---|
| The idempotency key alone | It expires after 6 minutes, and runs are 15 minutes apart |
| A reading before each write | It misses a request that is still under way |
| Drafts, as in Tryton | Payments have none |
| A key from the request's body | A retry after a partial success has another body, and so runs beside the first request |
| A reading of at most 3 minutes, and a key from the notice's number | Chosen. An earlier request either still has its key, or has had 3 minutes to become visible. A retry with other content waits for the key's expiry. [9301](bugs/9301.md) has the keys of a notice with two requests |

If Xero takes over 3 minutes to execute a request, a duplicate is possible. The comparison with the notice then stops the connector.

A request with several payments is not documented as atomic, and overpayments need a second request. Deleting a partial notice was rejected, because the API
has no operation that voids an overpayment. So each line is exactly one record, and the plan lists the lines that have no record at all. A deleted payment
stays visible and counts as zero, which tells a reversal from an interruption. A line is never split into a payment and an overpayment, since half of it would look like an edit.
A record on the clearing account without a reference but with the line's contact and amount stops the run. That covers an edited reference, and a filter that works differently than assumed.

**Paging.** Pages are offsets, so an invoice that leaves page 1 hides a row of page 2. `itemCount` misses a removal together with an addition.
A removed row was seen in the first reading and is absent or has another `UpdatedDateUTC` in the second, so two equal readings are complete.

**Tokens.** They are renewed at the start of each run and saved with the settings, before a session exists. A renewal on HTTP 401 would need a callback that
writes the file during a run. The cost is that a run of over 30 minutes fails, and the next one continues.
A listener for the redirect was rejected: Xero allows HTTP only for `localhost`, which is not the node's computer over SSH or on a host.
A debug build has no default origin, so no test can reach Xero. `SINBROOK_XERO_ORIGIN` names the fake.

A wrong guess: the first test of refunds tried to set two credits off against each other, which the ledger never does. A refund arises when an amount on account later pays an invoice.

## The month in a browser
`month.test.js` takes a firm through March on the page, with the fake as its books, and fails if an amount is typed. 1,866.71 of 5,448.15 of bills are set off.
The rule of announced payments below showed again: a Friday's payment held the next Monday's invoice until Thursday, and the home page listed it as on its way.
A test of a lost response failed in 5 of 252 repetitions under load: a scroll had put a button under the pointer, and the next refresh disabled it as a new one.
A scroll now counts as aiming, and none of 94 repetitions failed.

## What the real Tryton server showed
- Only administrators may run the wizard that reconciles lines, unless its action gets a group. Tests as `admin` would have hidden that.
- A party's `account_payable_used` is no field, so the default comes from `account.configuration`.
- Every line that began like `SO-2027/15` first counted as a set-off, and was applied to an invoice. A reference now needs the trustline's 12 digits.
- An announced payment that a statement has closed lowers the clearable amount until five days after P. In the test's month, that left one edge with
  0.00 of 1,916.73 clearable on the Tuesday after a payment run. It is the ledger's rule, and is unchanged.

The month has 18,120.15 of invoices: 9,098.30 are set off, 4,853.06 paid and 4,168.79 open, in the books and on the nodes.
