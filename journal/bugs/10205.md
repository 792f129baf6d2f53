# 10205: The upgrade from 0.4.0 merges all exports into one

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A day before the last export meant that nothing was booked. A skipped period counted as exported.
- **Cause:** 0.4.0 merged adjacent periods itself, and the conversion also dropped its gaps and its late entries.
- **Fix:** A day within a converted export resolves by the log, also if 0.5.0 has stored the conversion. A new conversion keeps late entries and gaps, and a gap stops exports, attestations and connectors until it is exported.
- **Cost:** Where 0.5.0 has stored the conversion, it has deleted the gaps, so no program can find them. The owner must compare the old files' periods.
- **Test:** `day_within_the_exports_of_release_0_4_0_resolves_by_the_log`, `period_that_release_0_4_0_has_skipped_stops_exports_and_attestations`, checks/finds/operator/upgrade_merges_exports_of_set_offs.py, which needs release 0.4.0.
