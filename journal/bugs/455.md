# 455: A prepayment was booked again after an upgrade from 0.3.0

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: for a payment that names the invoice and is dated before the day on which that was saved.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** Release 0.3.0 posted 600 of an e-invoice of 1,000 with 400 prepaid. After the upgrade, the statement's 400 lowered
  it to 200, unless the e-invoice was imported again.
- **Cause:** That release noted no deduction, so its entry equals that of an invoice of 600. No later release can tell the two apart.
- **Fix:** The entry does show that it precedes ledger version 4. Such an invoice without a note has an unknown deduction for
  money that is older than the entry, which is held and asked about.
- **Test:** `asks_about_money_that_precedes_an_invoice_whose_deduction_release_0_3_0_has_not_noted`. Expected to fail:
  `asks_about_money_of_the_day_on_which_release_0_3_0_has_saved_its_invoice`.
- **Cost:** A question for such money, also for new invoices while the peer runs 0.3.0. Money of the same day or later, undated
  money and a credit note are still booked. Asking about those would question ordinary payments to every firm with such a peer,
  so they need the upgrade's import of totals.
