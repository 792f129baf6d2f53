# 2121: A payment of restored debt lowered another part than the one it named

- **Status:** fixed.
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** A payment of two invoices of 500 and 300 is returned, and the second is paid again. An export that agrees holds 300 of
  the first, also with `--release`.
- **Cause:** One invoice restores both, and its first parts counted as paid first, whatever a payment named. The export of set-offs
  had the same rule, so it gave a later set-off to the invoice that was paid again.
- **Fix:** `pay_restored_parts` gives a payment first to the parts that it names. The comparison and the export use it. Each part
  also gets its own reductions, where it had the first ones of the whole invoice.
- **Test:** `applies_a_payment_of_restored_debt_to_the_part_that_it_names`,
  `holds_further_money_for_a_restored_part_beside_a_set_off_of_another_part`,
  `exports_a_set_off_of_restored_debt_for_the_parts_that_no_payment_has_named`.
- **Cost:** A repeated export of such a set-off can name other invoices than an earlier release did, with the same sum. A credit note
  names only the restoring invoice, so it still lowers the first parts.
