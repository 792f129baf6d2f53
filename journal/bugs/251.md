# 251: The payments that an import asked for did not end the hold of their receipt

- **Status:** fixed. It was a regression of [239](239.md).
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** After the printed commands the whole receipt was held on another invoice, and the next import asked to book it
  again.
- **Cause:** A receipt matched only payments of its whole amount and about its date. The commands have the amounts of invoices,
  and no date.
- **Fix:** A later payment that names the held invoice records the part of the receipt that is held there, if it has exactly that
  amount, alone or with other payments and credit notes. Counting every amount was rejected: that is 239 again.
- **Test:** `ends_the_hold_of_a_receipt_after_the_payments_that_the_import_asks_for`,
  `holds_only_the_rest_of_a_receipt_that_exceeds_its_invoice`, `ends_the_hold_of_a_receipt_whose_bank_charge_is_credited`.
- **Cost:** After a payment that is short by a bank charge, the whole receipt stays held until the charge is credited.
