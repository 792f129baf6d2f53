# A cut-off file posted a part of an amount

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** A file that ended in `INV-2,10` posted 10.00 for a paid invoice of 1,000.

**Cause:** Short rows were accepted, as typed files have them.

**Fix:** A file of invoices or a statement stops if no line break follows its last transaction, and that lacks cells or decimals
which all rows above it have.

**Test:** `refuses_a_file_that_ends_inside_a_row`, `refuses_a_statement_that_ends_inside_a_row`; the reproduction
`truncated_last_row`.
Each named test fails on the commit before the fix.

**Cost:** A typed file with such a last row needs a line break. A cut inside a last cell of text, or of amounts without a fixed
format, cannot be seen.
