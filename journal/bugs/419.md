# A count of days was the open amount

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** With `Due` 30, invoices of 1,000 and 400 were saved as 30.00 each.

**Cause:** Any number made such a column an amount.

**Fix:** A column without a word for an amount needs confirmation if it has only date serials or whole numbers up to 366 without two decimals,
none is its row's unpaid total, and its name may be a due date's or its value is constant.

**Test:** `takes_no_count_of_days_for_an_amount`; the reproduction `due_days_read_as_amount`.
Each named test fails on the commit before the fix.

**Cost:** A file in which every invoice is partly paid, with small whole amounts under `Due`, needs `--columns open_amount=Due`.
