# 2146: A credit note that replaced a returned payment raised a new invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed if a statement has shown the payment of the new invoice. Without that row, the same
  files fit the node's reading.
- **Found by:** the model test of payments and imports, written by a model (seed 807201).
- **Symptom:** A payment of 200 is returned, and a credit note of 200 cancels that debt. The return is not decided yet, so the node has the credit
  note unapplied. An export shows a new invoice of 1,200 with 300 paid, and a bank credit of 300 is open. The invoice is posted as 1,100, and
  after the decision 200 too much is owed and clearable.
- **Cause:** The export shows the credit note as applied, and the new invoice was the only candidate for it.
- **Fix:** If such credit is only a part of a new invoice's reduction, and open bank credits have exactly the whole of it, the row is `unclear`.
- **Test:** `posts_no_paid_debt_for_a_credit_note_that_replaces_a_returned_payment`.
- **Cost:** That question.
- **Open:** A credit note replaces a returned payment, and an export has a new, partly paid invoice before a statement has shown that part. The
  invoice is posted too high, and the excess is clearable once the return is decided. The same files fit the node's reading. Expected to fail:
  `posts_no_paid_debt_for_a_replaced_return_without_an_open_credit`.
