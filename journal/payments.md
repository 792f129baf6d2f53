# Payments without matching

## The problem

Release 0.4.0 decided from amounts, dates and texts whether a bank row, a typed payment, an announcement and an import's deduction
were the same money. That took 8,400 lines in the node and a second database, and the engine called back into the API for derived
holds. Its model test still failed 55 of 10,000 fresh seeds, and each fix was one more special case ([transfers](transfers.md)).

## The decision

One source books, and everything else is a pending credit that ends when the source has its day. With `bank`, the day decides
whether a row is booked. The planners (`books/src/payments`) are functions of a file and the logs, so 97 scenarios run against the
real ledger in about 0.1 s. The node's `service` only reads views and submits documents.

The options below were compared by reasoning and by those scenarios. No seeded model has run on them yet.

| Question | Options | Choice |
|---|---|---|
| A row's number | Day, amount and ordinal; or a hash of its content | The hash, with the formula of 0.4.0. The ordinal survives a change of format, but a dismissed memo row would take the number of the real payment, and two notifications of one day would be one pending credit. The old formula lets a log recognize the rows of 0.4.0 without its archive |
| A row of a posted day that the log lacks | Skip and report it, as first designed; or ask | Ask. A second bank account, a file cut off at noon and an invoice that is posted later all give such rows, and a skipped one leaves paid debt clearable. To keep another format quiet, a row counts as known if the log has an unexplained row of its date and amount. That test only suppresses a question, and never books or ends anything |
| Several bank accounts | A posted day for each in the log; or one attestation for all files | One attestation. A closed account would stop the day for good, and a CSV file often names no account |
| The date of a payment | Value date; or booking date | Booking date. The ledger skips a row up to the posted day, which would lose a back-valued credit |
| A trustline that is opened later | Start at the firm's opening day; or at its last imported day | The last imported day. Otherwise each later file leaves a gap there, or confirms invoices whose payments earlier imports have skipped |
| Recording a question | A payment under the owner's reference and a dismissal; or a payment under the question's number | The question's number. Two documents can be split by a kill or a limit. The cost: the owner's reference is not stored, and a rest gets a new id |
| The text of a question | All of the row; or only a peer's own row | Only the peer's own. The log is shared, and a number can fit the wrong customer |
| Converting `transfers.sqlite` | Once, with a marker; or at each start, by fixed numbers | At each start. The log is the marker, so a kill, a restore and a lost ledger need no case of their own. The old holds stay beside the question until it is decided, which holds too much but never too little |

## Wrong guesses

- A pending credit ends when its day is posted. If that day came from another account's file, the credit vanished unbooked. An import
  that posts a day now turns each such credit into a question.
- The same happened with `typed` and `bank-statement --posted-through`: it would have confirmed the invoices and skipped their payments.
- Asking about a confirmation only if its announcement had shrunk missed a payment that named nothing and had paid another part of the
  invoice. The question now depends on the order and the names of the entries, and not on amounts.
- Numbers of one or two characters counted only with the exact amount. Without amounts they named nothing, so a debit for `Invoice A`
  showed no overpayment. They now count alone or after a label.

## Measurements

Two nodes on loopback, the `dev` profile (opt-level 1), three cores of a VM with a load of about 37, one run each. All rows are
of one customer. The time is that of the command, which parses the file too. The memory is the node's peak, from about 30 MB.

| Rows | Booked | Questions | Pending | Repeat | One further row | A page of `transfers` |
|---|---|---|---|---|---|---|
| 5,000 | 1.8 s, 51 MB | 2.1 s, 53 MB | 2.0 s, 52 MB | 0.9 to 1.0 s | 0.02 to 0.03 s | 0.03 s |
| 99,000 | 33 s, 246 MB | 37 s, 276 MB | 48 s, 278 MB | 17 to 21 s, up to 318 MB | 0.02 to 0.34 s | 0.4 to 0.5 s |

Memory follows the file and its report, and no longer the open rows (0.8 GB in 0.4.0). One parse of the large file takes 4.4 s, and
the pauses between chunks of 32 documents added 12 s. An import reads the number of every invoice in the ledger once, and a typed payment those of its
trustline's payments; neither was measured on a ledger with millions.
