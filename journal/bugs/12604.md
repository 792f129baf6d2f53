# 12604: The campaign reports a late lift that has waited for a restored node and then for a crash

- **Status:** fixed. It was a fault of the checker; a second reader, a model, agreed with the trace.
- **Found by:** seed 42,000,033 of `lost_directories_within_a_week`.
- **Trace:** The last node of a 4-hop lift loses its disk, and lacks one of its two holders for 49 s. The unlocked first edge waits for it. Node 1 fails 5 s before that holder returns, and the edge aborts 30 ms after its two ends are connected again.
- **Cause:** `check_resolution_times` adds the time that a restored node may wait after it has walked through the faults. So it misses a fault that starts within that time.
- **Fix:** A fault that starts within that added time extends the deadline, as every earlier fault does.
- **Cost:** None in the product.
- **Test:** `lift_that_waits_for_a_restored_node_and_then_for_a_crash_resolves_in_time` runs the seed. At 61ddcd26 it fails without the fix and passes with it. Later changes of timing have moved the seed away from this case.
