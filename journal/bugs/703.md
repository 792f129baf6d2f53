# 703: An export names the wrong invoice or vendor

**Status:** fixed. **Found by:** reports (a model).

**Symptom:** `77 (4012)` was exported as `77`. A supplier that had sent a refund got the suffix `(vendor)`.

**Cause:** Any four digits in parentheses counted as the year that an import adds. Any own document made a firm a customer.

**Fix:** The suffix is removed only if it is the document's year of issue, and the log has the bare number with another year. Only an invoice
makes a customer. The Sage layout had the same mistake: it cut a number after 60 characters, and now omits its middle.

**Test:** `export_removes_only_a_year_that_separates_a_reused_number`, `refund_from_a_supplier_does_not_make_it_a_customer` and
`sage_export_does_not_shorten_a_number_to_another_one`. All failed before.

**Cost:** One lookup for each exported number with a year. If the earlier year spelled the number differently, the suffix stays.
