# 725: A write-off hides an open bank transfer

**Status:** fixed. **Found by:** the independent test of the operator's tools (a model).

**Symptom:** The transfer of a firm that was written off was in neither `attention` nor the metrics.

**Cause:** `list_attention` hid all kinds but three for such a firm.

**Fix:** It also keeps `open_transfer`, `log_conflict` and `lost_entries`.

**Test:** `write_off_hides_no_open_transfer_and_no_damage_of_the_log`, and the reproduction `written_off_firm_hides_open_transfer`.

**Cost:** None.
