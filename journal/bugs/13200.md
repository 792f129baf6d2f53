# 13200: A `Planning` flood circulates on a slow loop

- **Status:** fixed.
- **Found by:** seed 253 of `honest_networks`.
- **Symptom:** A ring of 157 firms with nothing left to cancel sent 200 `Planning` messages every 40 s, until the end of the run.
- **Cause:** A node told a new flood from an old one by the time since the last. Around a loop that takes over 11 s, the flood was new again when it returned.
- **Fix:** It has a random id, as the other floods do.
- **Cost:** Up to five bytes for each such message.
- **Test:** `planning_flood_does_not_circulate_on_a_slow_ring`.
