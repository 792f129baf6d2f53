# 444: A set-off of restored debt was exported under the return's number

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** The export had the reference `return 2027-01-05 1000.00 ...`, which the accounting program lacks.
- **Cause:** The export did not read the notes of what such an invoice restores.
- **Fix:** It divides the line among the original invoices, in both firms' exports. What no note explains keeps the return's
  number.
- **Test:** `exports_a_set_off_of_restored_debt_under_the_original_numbers`. The reproduction `export_names_return_invoice`
  passes.
- **Cost:** An export reads the notes of each trustline once; not measured. An export of an earlier period may now have other
  lines with the same sums.
