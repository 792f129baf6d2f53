# 2172: An invoice is posted net of a recorded payment whose text names it

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 801756, 802886, 804514,
  809487).
- **Symptom:** A credit names an invoice that the node lacks. The owner records it, and it lowers another invoice, which other money
  has paid in the accounting program. An export then posts the named invoice net of that credit, or skips it as paid. The debt is too
  low by the credit.
- **Cause:** An import of invoices saw only the entry of the payment, which names no invoice.
- **Fix:** It also reads the texts of the rows that such a payment records (`StoredCredits`). A new invoice that one of them names is
  `unclear` if it is reduced, paid or has no total, unless the files show the credit to be missing on its present invoice.
- **Test:** `counts_a_deposit_once_whose_text_names_an_invoice_without_a_total`,
  `counts_a_payment_once_whose_text_names_a_new_invoice_with_a_larger_reduction`,
  `refuses_a_paid_invoice_that_the_text_of_a_recorded_payment_names` and `books_no_money_twice_in_seed_801756`, which failed before.
  `refuses_only_the_reduced_invoice_that_the_text_of_a_payment_names` has the ordinary cases.
- **Cost:** That question, and one query of `transfers.sqlite` for each recent payment that lies on an invoice which it does not name.
  Not measured. A store that is lost with its disk has no texts.
- **Open:** A restored store lacks the bank row of a recorded deposit, and an export posts the invoice that this row names net of it. The debt is too
  low by the deposit. Only the lost store had the text. Expected to fail: `counts_a_deposit_once_whose_text_a_restored_store_lacks`.
