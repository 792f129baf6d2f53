# A tax rate was added as an amount

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** `Netto;MwSt` with 19 in each row posted 1,019 for 1,190.

**Cause:** The column was read by its name alone.

**Fix:** The file stops if no value exceeds 30, and the values are equal for different net amounts, or are round and fit no common
rate of their net amount. A name such as `VAT Amount`, or `--columns tax=`, settles it.

**Test:** `adds_no_tax_rate_as_an_amount`; the reproduction `tax_rate_added_as_amount`.
Each named test fails on the commit before the fix.

**Cost:** A file of small invoices with mixed rates may need the option. One row such as `200;20` is still read as 10%.
