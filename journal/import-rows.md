# Each row of an import has a proven outcome

Testers found about 25 ways in which an import dropped a row or booked money twice. Most had one of four causes.

## Rejections
The planner discarded the ledger's rejections of caps, questions and posted days. `AccountDraft::require_document` now collects them. Each refuses its row and its account,
and withholds the attestation. A refusal at submission, such as a full outbox, has the same effect, because attestations are submitted in a second round.
Checking the outbox's size beforehand was rejected: an online peer drains it during a large import. A skip names one `SkipReason`.

## Totals
An invoice that was posted net of a payment met that payment again, from the next source or from the debtor's bank statement. Lists now post totals.
A complete export posts the open amount, and a correction records the total. Posting the total there failed: until the statement followed, a run could pay it (12414),
and the statement's decrease counted as an early payment (12407).

## Closed rows
Without books, an invoice and its credit must both be booked, or neither. Posting every closed invoice would turn a first list with history into one question for each row.

| Source | A new paid invoice is posted if | Rejected |
|---|---|---|
| `typed` | It was paid after the attested day of the first import, which a note in the log fixes | The latest date of the first invoices: it posted paid history (12402). The oldest saved invoice: one old open item admits a year of history. The newest: it skips an invoice that a later e-invoice has passed. No note: a repeat after a kill posted the history |
| `bank` | It is dated or paid from the first bank day on, or is due by then and a booked credit has its amount | The due date alone: it posted each early payer (12403). A margin for late payers: it asks about each invoice of that margin that was paid on time |

Where neither the dates nor the log decide, the row is refused. With `typed`, the used part of a credit note is booked only if a row shows it.
Booking it always failed for refunds and for credit notes that were recorded under another number (12400, 12401).

Without a paid date, an opening invoice that was overdue on the first bank day, and is paid in the first list, is still skipped. Only its bank row could show when it was paid.

## Exclusions
A release must stand while its cause lasts, and no longer. So the log has an `Exclude` for each start of a cause, and an empty `Amend` for each end.
An `Exclude` that repeats the current state was rejected as the mark of an end, because it could undo an exclusion that an old disk lacks.
Only a file with a column for the cause ends it, so alternating layouts do not exclude a released invoice again.
