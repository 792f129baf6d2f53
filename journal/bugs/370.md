# A recorded credit without invoice numbers paid other invoices than those it held

- **Status:** fixed. The fix of [339](339.md) had caused it.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A credit of 500 held INV-1 (500), and its payment lowered INV-2 (800). The paid invoice was then set off, despite due
  dates, disputes and announcements of the other one, and later exports were compared with the wrong remainders.
- **Cause:** The payment named no invoice. The ledger skips held invoices, and the credit's hold ends only after its payment is saved.
- **Fix:** The entry lists the held invoices after the named ones, and a note in the log says how many are named. The account
  removes the others from each payment that it reads, so every comparison still sees an unnamed payment. An invoice is left out if
  the ledger's rules show that paying it would lower a dispute, an announcement or the hold of an import.
  Two options lost. To release the hold first would allow a set-off between the two entries, and would pay the oldest invoice
  instead of the equal one. A flag in `transfers.sqlite` would be lost with that file, and imports do not read it.
- **Test:** `pays_the_invoices_that_a_recorded_credit_has_held`, `pays_the_invoice_that_the_owner_names_instead_of_the_presumed_one`,
  `repeats_a_payment_with_presumed_invoices_and_compares_it_as_unnamed_after_the_loss_of_the_transfers`,
  `lowers_no_hold_of_an_import_by_a_presumed_invoice`, `pays_no_disputed_invoice_as_a_presumed_one`. The tests of 339 are unchanged.
- **Cost:** One more entry for such a payment. Time was not measured. The note precedes its payment, so a lost
  outbox leaves no payment without it (`saves_the_note_of_the_presumed_invoices_before_their_payment`). It followed it at first.
  [380](380.md) is about over 100 invoices.
