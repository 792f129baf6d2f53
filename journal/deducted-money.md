# Whether a payment is the one that an import has deducted

An import posts 600 of an invoice of 1,000. A later row of 400 is either the deducted money or a second payment. Four functions
guessed that, each in its own way, for rows, typed payments, announcements and files without totals. Each was wrong in one of the
two cases: [327](bugs/327.md) skipped a payment, and [301](bugs/301.md), [331](bugs/331.md), [336](bugs/336.md) and
[337](bugs/337.md) booked one twice.

Rows and typed payments now share one test for other money, and one for the same money. Anything else is held and asked about.
`docs/bank-statements.md` lists the proofs.

| Evidence | Verdict |
|---|---|
| The row is over 5 days older than the import | Dropped. The export may be older still |
| The open amount is no multiple of the row | Dropped. Instalments of 400, 400 and 200 are ordinary |
| The export has an invoice that is newer than the row | Not used for payments. It dates the export, but invoices are entered daily and bank statements perhaps monthly. It is used for credit notes ([379](bugs/379.md)) |
| The statement starts before the invoice, and has no earlier such row | Not used. The deduction may be a deposit, cash or a credit note |
| An e-invoice was written on its issue date | Dropped. Programs write the file on demand, with the payments up to then |
| An announcement follows the import | Replaced by the order of the two entries in the log |
| The row precedes the invoice | Kept |
| The other payments that name the invoice leave no debt | New. Skipping is then right in both cases. Unnamed ones do not count ([371](bugs/371.md)). A set-off does not count, because the payer did not know of it |
| The log notes a claim with this amount and date | New. It keeps the owner's decision after the loss of `transfers.sqlite` |

## Cost

These rows were skipped or booked, and now need one decision. All concern an invoice's first import, and money up to 5 days later.

| Row | Before |
|---|---|
| The deducted payment of an invoice that stays partly open, after the invoice's date and over 5 days before the import | Skipped |
| A payment above a deduction that no row has claimed, in the last 5 days | Booked |
| A payment between the issue and the import of an e-invoice with a prepayment that no row has claimed | Booked |
| A payment of the whole open amount in the last or the next 5 days, if the file has no totals | Booked |
| A part payment in the 5 days after the import, which a program may have entered before the bank did | Booked, unless it had about the deducted amount |
| A typed part payment without a date, in the next 45 days | Booked, unless it had about the deducted amount |

An invoice that is imported before its first payment, from a file with totals, never causes a question. Nor do the three months
of `tests/node/month.rs` whose files have totals, with payments that are dated two days before the import.

The month of Odoo has no totals. With those dates, its rows of 200 and 49.50 are open, and the product is right: invoices of 500 and 129.50
whose export has deducted these payments give the same inputs ([378](bugs/378.md)). The fixture's own story cannot happen, because its
payer sends 80 less a set-off of 30.50 two days before that set-off. So this month passes without a question if it pays on the day of
the set-off, and a second test keeps the earlier dates, expects the two questions and answers them.

One run each on a busy machine, with 4,000 partly paid invoices and then 4,000 open credits that name none. These credits held nothing
before, and now hold their amounts ([345](bugs/345.md)).

| Seconds | Before | After |
|---|---|---|
| The import | 2.0 | 1.9 |
| The statement | 0.9 | 3.0 |
| A typed payment after it | 0.5 | 0.95 |
