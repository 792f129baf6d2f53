# Stopped excess leaves cycles

**Status:** open

**Found by:** earlier journal entries, written by models.

**Symptom:** Above about 2,400 firms, a few tenths of a percent of the optimum stay until the next invoice. Some large workloads were not shown to fall silent.

**Cause:** Old, negligible excess stops, because finding its deficit would double the planner's messages. It strands the path behind it.

**Fix:** None. The score stays above 90%, so the other rows came first. A batch after the last lift would resume the excess. The silence of the large workloads was not examined.

**Test:** `open_clearing_bugs::stopped_excess_leaves_no_cycle` is expected to fail.

**Cost:** None.
