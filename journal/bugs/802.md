# A lying initiator takes the amount from a node that fails in the early window

**Status:** Open. No rule can prevent it while a paused node's loop is released.

**Found by:** The journal and the documents (by models).

**Symptom:** The initiator sends Cancel one way and Reveal the other way. A node that pauses for 3 s then loses its receivable and
keeps its payable.

**Cause:** Without the paused node, the loop is a path, and the initiator is the only connection between its two arcs. The
upstream arc sees exactly an honest abort, and the downstream arc an honest commit. The brief demands that both release their
edges within the pause, so they end differently. The paused node or one of its two neighbours is then split.

**Fix:** None. [split-attribution.md](../split-attribution.md) has the attempt, and the analysis of a repair afterwards.

**Test:** `lying_initiator_takes_nothing_from_a_firm_that_pauses_for_three_seconds`, expected to fail.

**Cost:** None.
