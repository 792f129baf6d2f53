# No flush in the first two minutes of trade

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** A trustline at its limit was not freed while the lease was under 120 s old.

**Cause:** Flushes were sent and forwarded only in steady trade.

**Fix:** They work under any lease. One leaves a flood time after its invoice, and not before the lease is 5 s old, so a short burst still gets one batch.

**Test:** `continuing_trade::flush_frees_credit_at_any_age_of_the_lease`. It failed before the fix. The reproduction `no_flush_in_first_two_minutes` passes.

**Cost:** A flush in steady trade leaves 0.5 s later. In a burst near its limits, a flush can lift a loop before the burst's batch.
