# No test showed the open bugs of clearing

**Status:** fixed

**Found by:** earlier journal entries, written by models.

**Symptom:** No test showed rows 510, 511, 515 or 516.

**Cause:** `forged_level` sends negative levels, which exclude the sender. The attackers of `dropped_probes_in_trade` exclude their own links.

**Fix:** The seeds are regression tests, the attacks on levels use only valid values, and each open part has a test that is expected to fail.

**Test:** `open_clearing_bugs`, and the tests that those rows name.

**Cost:** The simulation tests take about a minute of processor time more.
