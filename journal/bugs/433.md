# Tax amounts without decimals stopped a file

**Status:** fixed.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** `Net,VAT` with `50.00,10` and `80.00,16` stopped as tax rates.

**Cause:** Another number format than that of the net amounts counted as evidence of rates, whatever the values showed.

**Fix:** It does not count if two different values are the same share of their rows. Each value must still fit a rate.

**Test:** `adds_taxes_without_decimals_that_are_one_share_of_different_amounts`, which failed before.

**Cost:** A file with the single row `50.00,10` still stops, because both readings fit.
