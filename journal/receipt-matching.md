# Which payment records a receipt

## Problem

A day book has receipts, the node has payments, and nothing but amounts and dates links them. The receipts of one file were paired
with the payments in four passes, earliest first, and only some pairs were noted. A payment without a note was free for the next
equal receipt, so paid debt was set off (bugs 258 and 2301 to 2303), and the order of the passes held owed debt (2305).

## Design

`import/receipts.rs` has one assignment, which the import and the review of holds share.

| Rule | Reason |
|---|---|
| Every receipt that a file has listed takes part, allocated or not. One that no note gives a payment has a note with its date and amount | The payment may arrive after the file, or be queued |
| The nearest dates go first. At one distance, single pairs precede sums | With the earliest first, a payment from before the first day book shifted a whole series of equal instalments by one |
| Of equally near receipts, the first listed one wins | At first those without a hold won. The release of one then reopened an equal one, in 3 of 2,000 seeds of the model test |
| A value date is at most 10 days from the receipt. A payment without one may be booked 45 days later | Monthly instalments are equal |
| A payment that may have been returned records no receipt from the day of the return on | That receipt replaces it |
| A free payment of the amount, up to 45 days away, is named in a question, and no command is printed. `--release` accepts it once it has been named | A late entry and a second instalment look alike |
| The pair of an allocated receipt is derived anew each time | No hold depends on it, and a later file may have a nearer receipt |

## What lost

These were reasoned about, and not built.

- **Noting only the payments of allocated receipts.** It fails if the statement follows the audit trail.
- **The assignment with the most pairs.** It explains equal weekly receipts that are all dated 4 days before the bank. But it also
  gives each receipt the payment of the week before, and so hides a missing last one. Such a series may now get a question.
- **Accepting a distant payment if the file covers its date and has no nearer receipt.** It would spare a firm that enters its
  receipts at month end the question. A payment that is not entered yet would then hide a cheque.

## Results

| Check | Before | After |
|---|---|---|
| Model test, seeds 700000..701000: failures, and questions | 10, and 3,751 | 9, and 3,752 |
| 83 random series of four audit trails on real nodes, about half with cheques that the node lacks: too much is clearable | 2 | 0 |
| The same: too much is held | 3 | 1 |

One run each. The model has no audit trails, and its run preceded the last change to their allocations. The series were also used to
correct that change. 13 more were left out, because a bank row raised a question. The one that holds too much did so before, and is not traced.

## Cost

An allocated receipt of a Sage file writes two notes, unless it is over 90 days older than today and than the node's payments. A
missing receipt writes one more than before. A first import of an audit trail with 10,000 allocated receipts took 5.4 s instead of 1.2 s, and a
repeat 1.3 s instead of 0.8 s (one run each, dev profile, loaded machine).
