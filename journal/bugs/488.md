# 488: An invoice whose customer and date both change is posted a second time

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: open.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** `INV-101` of 1,000 is posted for Bakery. The next export has it for Cafe with a later date. It is posted there too, and without
  `--complete` Bakery's copy stays clearable.
- **Cause:** A row is the document of another trustline only if number, amount and date are equal.
- **Fix:** None is possible from one row: a firm that numbers invoices for each customer and charges equal fees writes the same file for two invoices.
  To ignore the date would refuse those and hold their neighbours in each import, with no option to accept them. `--complete` holds the old copy.
- **Test:** `holds_an_invoice_whose_row_has_another_customer_and_date`, expected to fail.
- **Cost:** None.
