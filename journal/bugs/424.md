# Concatenated files failed at the second byte order mark

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** The second header was read as a row.

**Cause:** It was compared with the first byte for byte.

**Fix:** Byte order marks are removed, and letter case, spaces and empty last cells do not matter. The test of that found a worse
bug: a second header with more columns was taken for the only one, and the rows above it were dropped as titles without a message.
Such a file now stops.

**Test:** `reads_concatenated_files_with_byte_order_marks`, `refuses_concatenated_files_whose_columns_differ`; the reproduction
`concatenated_byte_order_mark`.
Each named test fails on the commit before the fix.

**Cost:** None known.
