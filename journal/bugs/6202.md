# 6202: Edges between running nodes stay locked after all clocks jump

- **Status:** fixed.
- **Found by:** the fault tests on real processes, in 6 of 10 trials with a jump of 19 hours just after a node had failed.
- **Cause:** The jump ends every connection. The node at the front of the lift then gets its reservation in a catch-up, so it neither forwards nor aborts it. It
  polls upstream, and the answer would have to pass the failed node.
- **Fix:** Such a node unlocks the lift after the unlock delay, if it was running before the reservation existed and has seen no sign of a copy. A recovered
  lift also starts an unlock after Cancel.
- **Test:** `edges_between_running_nodes_are_released_after_all_clocks_jump`, 320 cases, which failed before. The real processes were not run again.
- **Cost:** None without faults. A front node that has restarted still waits, because an undetected old disk would make honest nodes commit late.
