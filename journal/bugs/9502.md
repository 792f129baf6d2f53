# 9502: A new invoice uses the limit that a waiting one needs

- **Status:** open. The fix of [7751](7751.md) has caused it.
- **Found by:** a second reading (by a model).
- **Symptom:** An invoice from before a restart waits for holders, and a new one passes it. The limit has room for only one of them. The older one is then refused and listed in `sinbrook refusals`; in order, the newer one would be.
- **Cause:** `must_await_holders` does not count the amounts of the waiting invoices.
- **Not fixed:** A new invoice should wait unless it fits together with the waiting ones and the unanswered proposals, under the limit that the waiting terms give. The outbox keeps no sum of the waiting amounts, and a scan for each new invoice is quadratic.
- **Test:** `new_invoice_leaves_the_limit_to_a_waiting_one` is expected to fail.
