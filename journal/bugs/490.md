# 490: A credit note that precedes its invoice and names it in another form holds nothing

- **Status:** open.
- **Found by:** a model, while it fixed [481](481.md).
- **Symptom:** A credit note of 100 for `101` is refused, because the trustline has no such invoice. A later command posts `INV-101` of 500, and
  all of it is clearable until the credit note is imported again.
- **Cause:** The note of an early credit note has the hash of its whole reference, and a new invoice looks up only its own number.
- **Fix:** Not tried, for lack of time. `early_credit_notes.rs` could also note and look up the endings of the number key, as `prefixes.rs` compares them.
- **Test:** `holds_an_earlier_credit_note_whose_reference_may_be_a_new_invoice`, expected to fail.
- **Cost:** None.
