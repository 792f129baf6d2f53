# Nodes of release 0.2.0 take part in no loop of later ones

**Status:** closed: releases before 0.4.0 no longer connect, and both owners are told to upgrade.

**Found by:** earlier journal entries, written by models.

**Symptom:** With half of the nodes on 0.2.0, over half of the cycles stay.

**Cause:** The releases have no common version of loop detection.

**Fix:** None: the remedy is the upgrade, and no second planner is kept. This release offers versions 3 and 4, so it does clear with 0.3.0.

**Test:** `open_clearing_bugs::nodes_of_release_0_2_0_take_part_in_the_loops_of_later_ones` is expected to fail. `early_lifts::nodes_with_version_3_of_loop_detection_clear_without_the_later_messages` covers 0.3.0's version.

**Cost:** None.
