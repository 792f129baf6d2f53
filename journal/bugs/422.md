# An extended due date was ignored

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** With `--after-due-date`, an invoice was set off by its old due date.

**Cause:** The due date was not compared, and the log cannot change it.

**Fix:** If set-offs wait for due dates, an invoice whose row has a later one in the future is held.

**Test:** `holds_an_invoice_whose_due_date_is_extended_if_set_offs_wait_for_that`.

**Cost:** After the new date, the hold ends only with a payment or `--release`.
