# 2182: A refund is booked at both ends if its text names an invoice of each firm

- **Status:** fixed. It is a regression of the fix of [2178](2178.md), and brought back [2118](2118.md).
- **Found by:** the tenth independent test of bank statements, by a model.
- **Symptom:** Both firms have an INV-101. The supplier decides `returned` for `Refund overpayment INV-101`, and the customer's import books the
  credit as a payment of its own INV-101. The debt rises twice. So it does for one transfer that pays an invoice and a refund.
- **Cause:** A payment that names an invoice was not compared with the peer's returns, and an import compared none.
- **Fix:** A row with a word for a refund or an overpayment stays open if the peer has an invoice `return …` of its amount within 5 days.
  Its payment needs a confirmation, whatever it names.
- **Test:** `books_no_restored_refund_as_a_payment_of_an_invoice_that_its_text_names`, which failed before.
- **Cost:** That question, and the search of 2118 for each such row. Not measured. A debit that pays an invoice and a refund is still listed as a whole.
