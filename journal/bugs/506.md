# One firm's slow links let the others lift an unconverged plan

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** With a round trip of 300 ms at one firm and none elsewhere, 38% were cleared.

**Cause:** Each node measured the silence that means convergence on its own links.

**Fix:** A node that has sent a considerable push [floods a wait](../flooded-waits.md) that covers its own links, and renews it until the peer has answered. The suspected case `backlog_loses_long_loop` has the same cause: renewals that do not reach all nodes.

**Test:** `early_lifts::lifts_wait_for_a_firm_with_slow_links`, which failed before in 22 of 24 runs. The tests of pauses, power loss and that case's backlog in that file passed before too. The reproduction `slow_link_lifts_unconverged_plan` passes.

**Cost:** See [flooded waits](../flooded-waits.md).
