# 494: An e-invoice with the buyer's legal name held its posted invoice

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below. It was a regression of the fix of [485](485.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** An export posts `INV-101` for Bakery. Its e-invoice names J. Smith and Sons Limited, and all 500 was held until `--release`.
- **Cause:** Every dated row whose customer has no trustline counted as a change of customer.
- **Fix:** An open e-invoice of such a customer holds the invoice only if it has less open than was posted.
- **Test:** `holds_no_invoice_whose_e_invoice_has_the_legal_name_of_its_customer`, which failed before the fix.
- **Cost:** An invoice that is issued again to a firm without a trustline, with the same number, date and amount, is held only by the next
  export.
- **Open:** An e-invoice is issued again to a firm without a trustline, with the same number, date and amount. The saved invoice is clearable until
  the next export. Expected to fail: `holds_an_invoice_whose_e_invoice_is_reissued_to_a_customer_without_a_trustline`.
