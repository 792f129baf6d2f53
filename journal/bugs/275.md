# 275: Credit that the program has on another invoice holds a closed one, and is asked for again

- **Status:** fixed.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** A customer deducts a credit note from another invoice than the node does. The rest of that invoice stays held, also
  with `--release`. Or the program applies a payment to another invoice than it names, and the import prints a command that books
  it again.
- **Cause:** Only payments without invoices explained the difference of a paid invoice. A payment that the export lacks on its own
  invoice was compared only with new ones.
- **Fix:** A credit note without an invoice explains a difference of exactly its amount, unless the file shows it as unapplied. A
  difference that equals a named payment which the file lacks stays held, because an older export and a new payment look the same.
  Its remedy is `release`, so no command is printed, and the message has both causes.
- **Test:** `takes_a_credit_note_without_an_invoice_for_the_rest_of_a_paid_one`,
  `asks_for_no_payment_that_the_program_may_have_on_another_invoice`.
- **Cost:** As for 243: if the program lacks that credit note and has a payment of the same amount, that is not held until the
  next export.
