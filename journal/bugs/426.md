# The further lines of an invoice were skipped as totals

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** An invoice whose number stood only in its first line was saved as 10 of 115.

**Cause:** Each row with neither a customer nor a number was a total.

**Fix:** Such a row is a total only if it has a label, or the sum of the file or of the rows since the last total. Otherwise the
document above it is `unclear`.

**Test:** `stops_an_invoice_whose_further_lines_have_no_number`; the reproduction `continuation_lines_dropped`.
Each named test fails on the commit before the fix.

**Cost:** An unlabelled total of only some rows stops the last invoice above it. A bare second line that equals the first is still
taken for its subtotal.
