# 537: Nobody waited for a firm that was down when clearing started

- **Status:** ended by [correctable lifts](../correctable-lifts.md). In release 0.4.0: partly fixed. Open for a firm that is paused or silently cut off at that moment.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A firm restarted across the start of the clearing hours. A triangle took the edges of its ring: 37.5%.
- **Cause:** A flooded wait needed a link that had left the plan, or one that had not connected since the node's start. While clearing is off, no link is in the plan.
- **Fix:** A link with debt that is disconnected at the switch, or within 10 s after it, counts as failed since the end of its connection. A silent peer looks like one whose clearing stays off. Only a ping on each such link tells them apart, and at a common switch that is every link of the network, so it was not built.
- **Test:** `lifts_wait_for_a_firm_that_is_down_when_clearing_starts`, which failed in 15 of 18 runs before. `lifts_wait_for_a_firm_that_is_silent_when_clearing_starts` is expected to fail.
- **Cost:** A partner with debt that stops just before the clearing hours can delay their first lifts by up to 120 s.
