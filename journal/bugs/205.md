# 205: A payment or a bilateral set-off took reserved debt

- **Status:** fixed.
- **Found by:** the independent test of the reports, by a model.
- **Symptom:** The lift then paid nothing, and its remainder was in no list. The next import deducted it a second time.
- **Cause:** The bilateral set-off ignored reservations. `list_credits` and `list_open_documents` skipped lifts.
- **Fix:** A bilateral set-off that needs reserved debt waits for the settlement. A payment is real money and cannot wait, so the lift's
  remainder is listed as a credit of the kind `set_off`, and imports count it like an overpayment. Part of [ledger version
  4](../ledger-version-4.md).
- **Test:** `bilateral_set_off_waits_for_the_reservation_whose_debt_it_needs` pins the old and the new result;
  `lists_a_lift_that_a_payment_overtook_until_its_remainder_is_applied`;
  `counts_the_remainder_of_a_lift_once_that_the_export_applies_to_a_new_invoice`. The reproductions are `set_off_on_account_unlisted` and
  `set_off_on_account_counted_twice`.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer. Both firms' invoices stay open for as long as
  the reservation.
