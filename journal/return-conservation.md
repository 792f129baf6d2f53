# Conserved returns

## Problem
An independent test found four ways to lose debt in a return (bugs 3201 to 3204), and one to restore too much (3205). A debit was
paired with one credit of 50% to 111% of its amount. `returned` then undid all of that credit and closed all of the debit.

## Rule
`returned` undoes the smaller of the two amounts. The rest of the debit stays open, and the rest of the credit can be recorded or
returned later. Only a small excess is a charge.

## Options
| Question | Option | Result |
|---|---|---|
| The rest of a debit | Parts, as for a credit | Not built. Each part needs its own counterpart, invoice and trustline, so the record would change |
| | A second transfer, whose id follows from the first | Chosen. Pairing, lost invoices and lost stores work for it as they are. Its row has the amount of the rest, or a row of another format would merge with it |
| What is returned of a credit | A sum in its record | Not built. A typed payment has no record, and a lost invoice would count twice |
| | The sum of the decided debits | Chosen |
| The charge | 2% | Not built. It is 2,000 of a large credit, and less than the usual fee for a small direct debit |
| | A tenth, from 5.00 to 50.00, unless a typed payment has exactly that amount | Chosen. In a currency with small units, each charge needs a dismissal |
| A smaller debit | Any that goes to the peer | Not built. Each payment to a peer that is also a supplier would be a question |
| | One that names an invoice of the credit, or says that it is a refund | Chosen. It does not take the credit from a later return of the whole amount, because it may be only the fee for that |

## Results
The model test, seeds 600000..602000, one run each. The second run also has an unrelated change of the holds.

| Build | Failing seeds | Questions |
|---|---|---|
| 602e5d2 | 27 | 7,245 |
| With this change | 26, all among those 27 | 7,267 |

The model has no partial returns, other payers or second customers, so it shows only that little else has changed.
