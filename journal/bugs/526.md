# A clean restart beside nodes of release 0.3.0 gives 38%

**Status:** closed: release 0.3.0 is no longer a peer.

**Found by:** an independent test on real processes, by a model.

**Symptom:** With every second node of a ring on 0.3.0, a restart of 5 s let a triangle take the ring's edges.

**Cause:** Version 3 of loop detection has no wait, no acknowledgement and no announcement of a shutdown.

**Fix:** Toward such a peer, a node sends a renewal in place of a wait or of its shutdown, and a ping in place of a request. It takes the peer's switch to off for an outage, and does not announce its own switch at a shutdown. The restart of a new node between two old ones still failed in 1 of 4 runs on real nodes. It passed 8 of 8 once the last renewal was unpaced and withdrew the pruning, since 0.3.0 forwards renewals only over unpruned debt. **Open:** a node of 0.3.0 floods no wait, so a firm with only such neighbours is awaited for 20 s after a shutdown, and not at all after a crash. The remedy is the upgrade.

**Test:** `early_lifts::lifts_wait_for_a_restart_or_a_pause_beside_nodes_with_version_3`, which I ran only after the fix. Its nodes run today's code with version 3, so it cannot show the open part. `open_clearing_bugs::lifts_wait_for_a_killed_firm_whose_neighbours_have_version_3` also removes the renewals that release 0.3.0 does not send, and is expected to fail (37.5%). With the binary of 0.3.0 on every second node, restarts and pauses of an old and of a new node reach 100%.

**Cost:** A node of 0.3.0 that switches clearing off can delay lifts by 120 s.

**No fix at the new node:** only a firm's neighbours see its crash, and a new node is by definition none of them. It could only delay every lift by 120 s in any network with an old node, for a failure that it cannot see.
