# Evidence against a reading

## Problem
The readers took a column's meaning from its name, and a row's from one cell. Each fresh test found a file whose other cells
contradicted that, and which was still posted: a rate added as tax, a debit booked as a credit, a batch booked for one payer.

## Options
| Option | Result |
|---|---|
| More words in the vocabulary | Not enough. `deleted` was added, and `Deleted SI` was still posted |
| Guess the other reading, such as inverting the signs or multiplying by the rate | Rejected: a wrong guess moves money, and each is a new format |
| Ask about each file that proves nothing | Rejected: most typed files have one row |
| Test the chosen reading against the rest of the file, and stop on a contradiction | Chosen |

A doubtful bank row becomes a credit with an `ambiguity`, so it is open and held. A doubtful column loses its field, so it needs
confirmation. A doubtful invoice is `unclear`. A row's text is not changed, because it is a part of its stored identity.

## Cost in questions
`variants` wrote the six CSV fixtures of invoices and seven clean forms of `file_cases` again. In 868 runs, the old and the new readers gave
the same output, so no more rows need a decision. The 25 clean forms of `file_cases` pass. Speed was not measured. A file with a
balance, a fee or an ambiguous column is read a few more times.

Of 28 further files, written by the model that made the change, five got a needless question from the first version, which is removed: a
notice below a statement that mentions a currency, the type `SEPA Debit`, equal payments of two invoices, a total of only the open rows,
and a total labelled `Amount due`. Three needless ones remain: a single small tax at an uncommon rate, such as 9.90 on 120.00; a typed
last row without decimals or a line break; and a date such as `05.01` alone below a bank row.

## What a file cannot show
- Inverted signs in a file with neither types nor a balance.
- A cut inside a last cell of text.
- A rate that is also a plausible amount of its only row, as in `200;20`.
- A row counter that is the only column of numbers.
