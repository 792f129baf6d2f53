# A malformed statement left earlier files booked

**Status:** fixed.

**Found by:** clients (a model).

**Symptom:** `bank-statement good.csv bad.csv` booked the first file, and printed only the error.

**Cause:** The command posted each file as it read it.

**Fix:** It reads and checks all files first. If a request fails later, both import commands print the reports of the earlier
ones.

**Test:** `books_no_statement_if_a_later_one_is_malformed_or_unconfirmed`. The reproduction
`malformed_statement_posts_earlier_files` failed before the fix.

**Cost:** The command parses each file once more, and keeps all in memory.
