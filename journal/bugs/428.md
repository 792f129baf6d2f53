# A row counter was the invoice number

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** `Number` won over `Invoice Number`, so the next export's first row was `already_saved`.

**Cause:** A second column of numbers never needed confirmation.

**Fix:** A specific column replaces a generic one, and so does a reference beside a first column that counts the rows. The generic
column then needs confirmation. Changing only the preference was rejected: a firm that has imported such files would post its
invoices again under their other numbers without a question.

**Test:** `takes_no_row_counter_for_the_number`; the reproduction `row_counter_as_number`.
Each named test fails on the commit before the fix.

**Cost:** One confirmation for such a header.
