# Confirming one column confirmed others

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** After `Van` was confirmed as ignored, an exchange rate of 11.50 no longer stopped a file with that header.

**Cause:** Two checks asked whether the field `ignore` was given, and not whether the column was. `partial_amount` had the same
mistake.

**Fix:** They ask for the column.

**Test:** `confirms_only_the_columns_that_needed_it`; the reproduction `confirmation_covers_other_column`.
Each named test fails on the commit before the fix.

**Cost:** None known.
