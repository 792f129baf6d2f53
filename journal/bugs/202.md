# 202: A payment without invoices ended another announcement

- **Status:** fixed.
- **Found by:** the independent test of the page, by a model.
- **Symptom:** With 500 and 800 announced, a payment of 800 that named nothing ended the announcement of 500.
- **Cause:** `pay_held_items` paid announced parts, oldest first.
- **Fix:** A credit that names nothing pays no held part, and stays unapplied until a hold ends. Part of [ledger version
  4](../ledger-version-4.md).
- **Test:** `credit_without_invoices_leaves_every_hold` pins the old and the new result;
  `credit_on_account_pays_the_announcement_that_is_acknowledged`. The reproduction `payment_ends_other_announcement` passes.
  `payment_without_invoices_may_be_a_part_of_an_announcement_or_a_row` shows that such a payment is not confirmed a second time.
- **Cost:** Needs ledger version 4 at both ends, and format 4. Each entry is 2 bytes longer. Such a payment leaves the announcement open
  until the supplier says that it is the same money.
