# 10208: Large entries end the connections to all holders

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** After 330 payments of 20 KB, each holder reports a violation on every connection.
- **Cause:** A part of a log had 160 entries, whatever their size, and a segment at most 3 MiB.
- **Fix:** A part ends at the first possible entry beyond 32 KiB. The locator drops addresses until it fits its limit, and a setting that fits no segment is an attention item.
- **Cost:** Each entry is encoded once more.
- **Test:** `large_entries_reach_the_holders_from_either_side`; `operator/large_entries_break_holder_connections`.
