# 717: The preview of an accounts file misread and hid rows

**Status:** fixed

**Found by:** the independent test of the page, a model

**Symptom:** `200 USD` was read as EUR. A last row whose limit equals the sum above was dropped. Set-off terms were not
shown, and the name was the file's.

**Cause:** `parse_limits` knew neither the currency nor the known codes, and guessed footers. The result lacked the peer's
name, and the page a column.

**Fix:** Another currency fails the file. A known code, or a row with set-off terms, is never a total. A row that may be a
firm or a total fails the file with that cause, also one such as `Total Gas` whose limit is no sum. The result has
`peer_name`, and the page shows it and all terms.

**Test:** In `crates/node/web/tests`, `accounts.test.js`: "refuses a limit in another currency", "drops no last row that may
be a firm", "shows the set-off terms of a row, and the firm that has its code"; more rows in the tests of `import/limits.rs`.
The browser tests failed with the binary of 0.3.0.

**Cost:** A footer with a sum, whose label is no known word and has no row count, must now be removed.
