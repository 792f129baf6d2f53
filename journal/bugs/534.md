# 534: Nobody waited for a paused firm whose debt was pruned

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** After a start of all firms, an invoice closed a ring while one firm paused for 4 s. A triangle took its edges: 37.5%.
- **Cause:** The withdrawal of a pruning passes from firm to firm without a push, and only a push was awaited. So it stopped at the paused firm, and the plan looked converged.
- **Fix:** A message that withdraws a pruning or a separation is awaited as a push of that amount is, once the node has seen a batch. A backlog thus has no new messages.
  A first version awaited it in a backlog too. That redrew the attacks in trade, and one of the 42 runs of `firms_that_return_every_push_without_rising_do_not_stop_the_others` then met the open
  part of [515](515.md). That failure prompted the narrower rule, which does not make the miss less likely.
- **Test:** `lifts_wait_for_a_paused_firm_whose_debt_is_pruned`, which failed in 26 of 30 runs before.
- **Cost:** At most one request and one acknowledgement for each withdrawal.
