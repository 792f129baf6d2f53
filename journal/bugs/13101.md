# 13101: A walk that returns over its own link leaves its path for 400 s

- **Status:** fixed.
- **Found by:** seed 44 of `honest_networks_keep_p5_and_fall_silent`, after a change of timing.
- **Symptom:** 49 firms of a loop of 178 have timers 266 s after the last frame.
- **Cause:** The plan of a link turned around while a walk was beyond it, so the walk went back over that link and was released. A node passes no release on to the link on which it has arrived, and here that was its upstream link too.
- **Fix:** A route whose two links are the same passes the release on in both directions.
- **Cost:** Not measured.
- **Test:** None that is directed. The seed had this failure only with one timing.
