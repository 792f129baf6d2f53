# Stopped excess leaves cycles

**Status:** fixed

**Found by:** earlier journal entries, written by models.

**Symptom:** Above about 2,400 firms, a few tenths of a percent of the optimum stayed until the next invoice.

**Cause:** Old, negligible excess stops, because finding its deficit would double the planner's messages. It strands the path behind it.

**Fix:** Stopped excess resumes once for each batch, at the repair time after its node's last lift. The plans are empty by then, so it is no longer negligible. The silence of the large workloads was not examined.

**Test:** `planning::stopped_excess_leaves_no_cycle` failed before. It applies the rules for over 2,400 firms to 200.

**Cost:** One more rise of the network, a few minutes after its lifts, which delays silence. Not measured.
