# Groups that join share no batch

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** Two groups with later trustlines between them kept separate leases, and cleared 25%.

**Cause:** Each node chose its two links for floods once. Random choices can also miss old links between two groups.

**Fix:** Every other link carries one heartbeat: the node's second, the next after the link has come up, and the next after each invoice on it. If that heartbeat is new to the peer, the link stays in the overlay. A node also replaces a subscription that its peer shares, so a hub does not spend both on leaves. I first flooded all links in networks under 300 firms. A pruned network of 500 took itself for small and sent 15 heartbeats per node, so that was dropped.

**Test:** `stale_state::groups_that_join_share_their_batches`, also after a common restart and with 400 leaves. It failed before in 9 of 12 runs. The reproduction `merged_networks_start_separate_batches` passes.

**Cost:** One heartbeat for each link and run, and at most one for each invoice. The first heartbeat after all nodes have started together can still miss the link between two dense groups.
