# One matching for a connector's import and booking

## Problem
The import matched parties and numbers by wide rules, and the booking matched again by narrower ones. What only the first accepted was set off and stayed payable: 10603, 10604, 12108, 12117.

| Option | Result |
|---|---|
| Copy the import's rules | Rejected. They need the log: dates, amounts, former names, known invoices |
| Use the import's report | Rejected. It is limited to 5,000 rows, a failed import has none, and the statement itself needs the matches to apply a booked line to its invoice |
| Store the program's ids | Rejected. An old disk loses them, and a bill can be entered after its set-off |
| Run the import's `match_rows` and `identify_item` on each reading | Chosen. The connector builds the statement once without matches, and gets the trustline and the saved number of each row |

A line without a matched invoice goes to a party that has a matched document on that account, or else to one that the same rules select from all parties.
The cost is one more matching pass for each reading, which was not measured.

## Cut exports
A required trailer, total or rename would stop each exporter that follows the manual. A concern for each omitted row would ask daily.
So an export waits for the next one if it lacks the last row of the previous export, and its own last row is in that. A paid last row costs one day.
A total row makes each cut visible. Otherwise this misses a cut after a new row, two cuts in a row, and all cuts if the previous export is deleted.
Nothing in such a file differs from a complete export of other books.

## Evidence for the posted day
Requiring entries from all bank accounts would let a savings account stop clearing, so only those count into which a customer has paid within 100 days.
An account that nobody books for longer drops out. Xero's automatic reconciliation (10609) remains: version 21 of its accounting API marks no entry as automatic, and has no path for unreconciled statement lines.
