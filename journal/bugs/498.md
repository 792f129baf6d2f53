# 498: A correction that was imported again held its original again and suggested a payment

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed. An unrelated credit note of exactly the difference also counts as it, so `--release` frees the replaced debt.
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** After the difference was issued and the hold released, the same e-invoices held the original again. With both in one command,
  the import printed a payment command for it.
- **Cause:** A correction held its original at every import. Beside the original's e-invoice, that row stood for both, and lacked the mark
  that no payment ends the hold.
- **Fix:** A correction that is noted already is skipped once credit notes have lowered its original to exactly its amount. The first fix
  accepted any lower amount, and a model showed that a rebate then hid a smaller difference. The original's e-invoice
  gets that mark.
- **Test:** `holds_no_settled_original_again_and_suggests_no_payment_for_one`, which failed before the fix, and
  `takes_no_rebate_for_the_difference_of_a_correction`, which failed with the first fix.
  `holds_a_corrected_invoice_whose_rebate_equals_the_difference` is expected to fail.
- **Cost:** A correction whose amount the original's credit notes do not leave exactly holds that original at every import.
