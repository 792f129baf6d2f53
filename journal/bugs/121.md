# Concurrent `raise_limit` requests lower each other's limit

**Status:** fixed

**Found by:** core, clients (models)

**Symptom:** Of two credit notes, the smaller one lowered the limit that the larger had raised.

**Cause:** Each request computed its limit from the confirmed state.

**Fix:** The replica raises the limit in the outbox's order, as for row 112.

**Test:** node `answers::raised_limit_keeps_the_order_of_a_batch_and_covers_concurrent_requests`. It failed before the fix.

**Cost:** As for row 112.
