# 536: A second start counted the night as an outage

- **Status:** fixed. It was a regression of the fix of [529](529.md).
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** All firms stopped for a night, and the neighbours of a late firm started twice. Nobody waited for that firm: 37.5%.
- **Cause:** The known duration of an outage ended at the last change of `peers.txt`. After the first start of the morning, that included the night.
- **Fix:** Each record of that file has the part of its outage in which the node was stopped. After a crash the end of the run is unknown, so a gap of up to 120 s counts as running time, and repeated crashes still do not add up their waits.
- **Test:** `outage_counts_only_the_time_in_which_the_node_may_have_been_running`, which was written with the fix. The simulator keeps the earlier rule.
- **Cost:** An optional field in `peers.txt`, which earlier releases ignore. The file is rewritten once in each run that starts with an outage.
