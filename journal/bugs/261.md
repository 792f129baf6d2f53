# 261: Idle hours hid a stalled frame

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** After a night without frames, a link stalled for 4.3 s, and a set-off passed a hold that was queued in that time.
- **Cause:** The fix of [260](260.md) dated a frame by its queueing delay. That is a lower bound, which allows for drift of 0.36 s an hour.
- **Fix:** `PeerActivity` keeps an upper bound of the delay. A prompt answer relates the two clocks, and drift counts against the frame.
- **Test:** `hold_that_is_queued_behind_a_delayed_proposal_precedes_its_set_off`, whose new case failed before, and the reproduction
  `idle_connection_hides_stall`.
- **Cost:** After about three idle hours, the set-off of the follower's first invoice is made by a `mature` entry one round trip later.
