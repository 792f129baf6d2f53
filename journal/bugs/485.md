# 485: An invoice was not held when its row had another customer or currency

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open cases below. [488](488.md) has the case in which the date changes too.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** `INV-101` of 1,000 is posted for Bakery. The next export has its number, total and date for Cafe as paid, for a name without a
  trustline with 400 open, or in USD. Nothing was held, and 1,000 was set off.
- **Cause:** Only an open row with a trustline, or a closed one without, was looked up on the other trustlines.
- **Fix:** Every row of an invoice is looked up, and the saved copy is held in full. An open row without a trustline needs a date or a reduction for that,
  and one with an ambiguous name a reduction. A row in another currency counts only on its own trustline, and only with the same amount, because
  the owner may have converted it.
- **Test:** `holds_an_invoice_whose_row_has_another_customer_or_currency`, which failed before, and `holds_no_invoice_for_the_row_of_another_one`.
- **Cost:** One more query for each such row. After a customer is renamed, its invoices are held until it has an account code and the export is
  imported with `--release`.
- **Open:** An invoice's row is paid but has another currency and amount, or is open and undated under a customer without a trustline. The saved
  invoice stays clearable. No fix was tried. Another invoice with that number has the same row. Expected to fail:
  `holds_a_converted_invoice_whose_row_in_another_currency_is_paid`, `holds_an_invoice_whose_undated_open_row_has_a_customer_without_a_trustline`.
