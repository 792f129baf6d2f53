# Comparing a file with the node

An import only added documents. An invoice that was paid or voided after its first import was listed as skipped, stayed
open and was set off, so the customer paid twice. A spreadsheet that dropped leading zeros doubled a debt. The preview had its
own prediction, so with the peer offline a post queued what the preview had refused.

Now one function turns the files, the books and the outbox into a list of documents. A preview is that list without the last step.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The file shows less open | Refuse the row (before), book a payment, hold | Hold. A refusal leaves the debt clearable. A booked payment is final, and the bank statement would bring the same money again. `--settle` is the confirmation |
| The file shows it open again | Release at once, or on request | On request. A file has no reliable date, and last week's export would free a paid invoice |
| The open amount lies between the node's remainder and the total | Assume that the program lags, or require a sum that the history explains | The sum. With 200 set off but not booked and 100 paid, the file says 400 and the node 300, but 200 is open. Inexact sums use whole days, because among hundreds of set-offs one is always near |
| A new invoice that an unapplied payment covers | Post the net amount, post and hold, refuse | Refuse. A saved invoice is set off against the firm's payables in the same entry, before any hold. A net amount conflicts once the payment is applied elsewhere |
| Finding look-alike numbers | Read each trustline's numbers, or index a key | An index in the books, which also finds a number on another trustline. It replaced an index that nothing used any more. The price is that an import waits for the books |
| The same number in another year | Always new, never, or by evidence | Evidence or an option. A mistyped year that is corrected later looks the same |
| A bank credit with only a fitting amount | Match if unique, or never | Never |
| Recognizing a bank transaction again | The bank's reference, or payer, value date, amount and invoices | The latter. `AcctSvcrRef` is optional in the schema, CSV files lack it, and typed payments have none |
| Several files in one request | Multipart, or concatenation with sizes | Concatenation, which needs no parser |

## What the tests found

A property test imports rows of arbitrary cells twice, and appends every planned document to a real log. It found three faults
that the example tests had missed:

- Two rows of different years both matched a saved invoice without a date, and each acted on it.
- A difference beside an unbooked set-off was only held, but a second `--settle` booked it, because an equal hold counted as evidence.
- The node applies an open credit note to the oldest invoice. If the customer then paid that invoice in full, the credit was lost
  from the comparison, and that much of the next invoice stayed clearable.

Its claim that a repeat changes nothing was too strong in one case: a document that was over a limit may fit the second time.

## An independent test

A model that had read only the user docs ran 282 files and sequences, the known defects among them, each with its expected
debt and on fresh nodes. The files were mostly one suspicious column each, so their failure rate says little about real exports.

| Finding | Options | Choice |
|---|---|---|
| `--settle` booked 150, and the bank statement then booked the same 100 and 50 | Find subsets with that sum, or stop whatever fits into it | Stop. A statement may have only some of the parts |
| A transfer of 510 for an invoice of 500 was unmatched, and the invoice stayed clearable | Book it, or hold | Hold the named invoices, or one of equal amount. Otherwise nothing is held, because no payment would end that hold |
| `417` after `INV-417` doubled the debt | Compare with all open invoices, index the last digits, or convert to the latest invoice's series | Convert, at one query for each trustline. The last digits are often the year |
| A saved credit note that the export applied to a new invoice counted twice | Always post the total, or only as far as the files show that credit note as applied | The latter. The reduction could be a payment, so an overpayment still counts twice |
| 200 set off but not booked, and 250 paid, reads as 200 booked and 50 paid | Always assume unbooked, record exports, or take evidence from the other rows | Evidence. The first holds too much for everyone who books on time, and set-offs can be booked without an export |
| Titles, section headings and notes were ignored | Any status word, or short lists of phrases | Phrases. "Discount applied" and "to be paid by Friday" are ordinary notes |

## Speed

10,000 rows on the distributor's node, without other invoices, three times each. The machine had a load average of 45 to 160. The
old code was a release build and the new one had no link-time optimization, and each ran on a network of its own, not alternately.

| Seconds | Before | With the comparison, two networks |
|---|---|---|
| Preview | 0.14 to 0.21 | 0.28 to 0.35, once 0.62 |
| Post over 15 trustlines | 1.97, 1.90, 1.91 | 2.46, 2.35, 2.28; 2.41, 2.56, 2.45 |
| Post over 2,699 | 2.06, 2.02, 3.33 | 2.16, 2.33, 3.05; 2.46, 5.67, 3.07 |
| Repeat | 0.33 to 0.62 | 0.29 to 0.38, once 6.03 |
| Holding all 10,000 | | 2.55 to 3.40 |

In the run of 5.67 s, 8,208 rows were answered as queued. The repeat of 6.03 s followed it.

A statement of 10,000 payments for held invoices took 6.8 to 7.9 s. The first guess was the scan of recent documents for payments, but
with an index for those it took 7.3 to 9.4 s. Without holds it took 2.3 s, which pointed to a join of the holds: SQLite does not use
the key of a column without a type for a comparison with an integer column, and scanned the table once for each hold.
With that fixed, and an ASCII path for names, a third network gave 2.5 to 3.2 s for that statement, 1.9 to 2.3 s for a post, 2.2 to
2.6 s for holding and 0.22 to 0.30 s for a preview. Its load average was about 40, and its lifts may still have been running.
