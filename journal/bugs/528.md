# 528: The flooded flush hid the real one from a node of 0.3.0

- **Status:** fixed.
- **Found by:** an independent test of the fixes of clearing on real processes, by a model.
- **Symptom:** With one node of 0.3.0 on a ring in trade, a full limit was not freed, and the next invoice was refused.
- **Cause:** The fix of [510](510.md) floods a flush without a budget. That node took it for a flush, and dropped the real one as its repeat.
- **Fix:** That message needs version 4 of loop detection.
- **Test:** `node_with_version_3_of_loop_detection_gets_only_flushes_that_follow_a_payable`, which failed before, and the reproduction
  `flooded_flush_hides_flush`.
- **Cost:** None. The same test showed that a rule for longer routes had no effect, so that was removed.
