# A credit note opened a part of a transfer's hold, and a queued invoice could be set off before its hold

- **Status:** fixed between nodes of 0.4.0. With an older peer the old entry rules apply, and the node holds that part again
  with its next review.
- **Found by:** the journal (a model); both were documented limits.
- **Symptom:** for about a second, debt that an open transfer had paid was clearable.
- **Cause:** a credit note lowered every hold of the creditor on its invoice, and a bilateral set-off was part of the invoice's entry.
- **Fix:** ledger version 4 has a reason for derived holds that no credit lowers, and defers set-offs while a hold is in an outbox.
  The transfers use that reason, and lower their holds themselves once a payment is saved. An import plans its holds as if
  no queued invoice were set off, so a hold can follow such an invoice into the outbox.
- **Test:** in `tests/node/transfers`: `holds::credit_note_does_not_lower_the_hold_of_an_open_credit`,
  `holds::later_invoice_of_an_open_credit_is_not_set_off_on_its_way_into_the_log`,
  `deductions::sets_off_no_queued_invoice_that_a_later_export_shows_as_void`. They were not run against 0.3.0.
- **Cost:** a hold that shrinks takes two more entries.
