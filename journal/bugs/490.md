# 490: A credit note that precedes its invoice and names it in another form holds nothing

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: fixed for imported invoices. One that is issued without a file is still matched only by its exact number.
- **Found by:** a model, while it fixed [481](481.md).
- **Symptom:** A credit note of 100 for `101` is refused, because the trustline has no such invoice. A later command posts `INV-101` of 500, and
  all of it is clearable until the credit note is imported again.
- **Cause:** The note of an early credit note has the hash of its whole reference, and a new invoice looks up only its own number.
- **Fix:** The credit note is noted under each number that its reference may contain, and under the endings of those. For 45 days, a new
  invoice also looks up the endings of its own number. Two different prefixes do not match.
- **Test:** `holds_an_earlier_credit_note_whose_reference_may_be_a_new_invoice`, which failed before the fix.
  `holds_an_earlier_credit_note_whose_reference_may_be_an_invoice_that_is_issued_without_a_file` is expected to fail.
- **Cost:** Up to four entries for each number in the reference of a refused credit note.
