# Idle checks end at an active hub

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** If a hub kept invoicing one customer, no batch followed after 400 s.

**Cause:** A check ended at any active node, and every second hop of a walk among a hub's customers is the hub.

**Fix:** A check counts again from each of its first four active firms, which it recognises by salted bits, and ends at the fifth. Above 2,400 firms, only a node with 64 links lets it pass, which keeps the checks of real trade short. An independent test also saw restarts renew the batch period. A restarted node now gets the age of the period from its neighbours.

**Test:** `continuing_trade::batch_follows_after_400_seconds_if_only_a_hub_and_a_few_customers_keep_invoicing`, which failed before in 4 of 12 runs, and `restarts_do_not_postpone_the_periodic_batch`. The reproduction `idle_checks_end_at_active_hub` passes.

**Cost:** Below 2,400 firms, the checks in real trade are up to five times as long. Their messages were not measured.
