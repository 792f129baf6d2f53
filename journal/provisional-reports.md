# Provisional amounts and adjustments in the books

## Problem
The books knew one way to change a balance: an item, which is an invoice or a credit that pays invoices. A provisional lift changes the
balance and pays nothing, its finalization does the reverse, a statement changes invoices without a document, and a limit defers a part of that.

## Decisions
| Question | Options | Choice |
|---|---|---|
| What does a counterparty statement end at? | The final position, with the provisional amount beside it; or the balance | The balance. The formula of 0.4.0 still holds without imports, and each provisional lift is a movement |
| What does `/v1/cleared` count? | Final set-offs, which stay at zero all day; or each lift when it commits | Each lift, with restores negative, so that periods still add up |
| Which invoices are provisionally covered? | A second copy of the allocation rule; or a trial `Finalize` on a copy of the state | The trial. It costs a list of invoices 56 to 74 ms if 50,000 are covered, against 4 ms |
| How do reports show a departed peer's amount as final? | A case in each of six reports; temporary views over the tables; or an assumed entry after the log's last one | The entry. `verify` repeats it from the header. To undo it the books replay that trustline: 0.7 to 1.0 s for 100,000 invoices |
| What if that peer returns after an export? | Treat the real set-off as exported; or store the assumed rows and reverse them | Reversal, since the real one can pay other invoices, and has another index |
| What did a limit defer? | One more event of the ledger; or the difference between the entry's change of the balance and its movements | The difference. A test compares it with the ledger's own total, so that it hides no error |

A statement has version 3 only if one of its logs has the rules of version 7. So old statements need no case in `verify`, and a peer of 0.4.0 can verify new ones.

## Cost
One trustline with 100,000 invoices, half of them set off. Three alternating runs of the release build of 0.4.0 and a profiling build of this change, on 3 cores of a machine with a load of 68.

| Milliseconds | 0.4.0 | Now |
|---|---|---|
| Counterparty statement | 887 to 973 | 1,002 to 1,135 |
| Accounting export | 162 to 180 | 200 to 240 |
| Journal | 168 to 220 | 166 to 219 |
| `verify` | 3,290 to 3,822 | 3,551 to 3,819 |

## Wrong guesses
- `corrections` was first a field of a trustline's `set_off`. Two old tests showed that programs compare that object with the terms of an
  invitation, which has no such field, so it stands beside it.
- Every invoice with a raised amount was `awaiting_approval`. In a browser, one that was raised above its first amount showed that no approval can end that.
- Netting a credit in the totals first moved each negative side to the other. If a lift had cancelled that credit, both sides were negative, and both then showed a debt.
  Reading the formula found it. Both sides now shift by the lower one.
