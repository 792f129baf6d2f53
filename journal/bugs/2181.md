# 2181: A fully prepaid e-invoice is skipped although its payment has lowered other debt

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: open; its fix was undone. It is a remainder of [2172](2172.md).
- **Found by:** the tenth independent test of imported files, by a model.
- **Symptom:** A recorded credit of 450 with the text `INV-1004` lies on another invoice. The e-invoice INV-1004, of which all 450 are
  prepaid, is skipped without a question. The debt is 450 too low. An unapplied deposit has the same effect.
- **Cause:** An e-invoice had a total only if something was left to pay, so the comparison saw no reduction.
- **Fix:** It got its total, and was compared like a paid row of an export. A model then showed that it claimed any equal payment without
  invoices and was posted, so that 2,450 was set off for 2,000. That is worse than a debt that is too low, so the fix was undone.
- **Test:** `refuses_only_the_fully_prepaid_e_invoice_that_the_text_of_a_payment_names` and
  `counts_an_unapplied_deposit_once_that_has_prepaid_all_of_an_e_invoice` are expected to fail.
  `posts_no_fully_prepaid_e_invoice_for_an_equal_later_payment` failed with the fix.
- **Cost:** None.
