# A row with another account code matched by name

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** `BAK02, Corner Bakery Ltd` was posted to the firm whose code is `BAK01`.

**Cause:** An unknown code fell back to the name.

**Fix:** A match by name is `ambiguous_counterparty` if the trustline or another row has a different code, unless a row with that
code is a document of the trustline.

**Test:** `gives_no_row_with_another_account_code_to_a_trustline_of_its_name`.

**Cost:** Codes on the node must agree with those of the files.
