# 9502: A new invoice uses the limit that a waiting one needs

- **Status:** fixed. The fix of [7751](7751.md) had caused it.
- **Found by:** a second reading (by a model).
- **Symptom:** An invoice from before a restart waits for holders, and a new one passes it. The limit has room for only one of them. The older one is then refused and listed in `sinbrook refusals`; in order, the newer one would be.
- **Cause:** `must_await_holders` does not count the amounts of the waiting invoices.
- **Fix:** The outbox keeps the sum of the waiting invoices. A new one waits unless it fits the limit together with that sum and the unanswered proposals.
- **Cost:** Under a tight limit, the new invoice waits for the holders too.
- **Test:** `new_invoice_leaves_the_limit_to_a_waiting_one`; `core/restart_without_holders_refuses_the_older_invoice`.
