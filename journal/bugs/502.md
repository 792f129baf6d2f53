# An idle night inflates the round trips

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** After a night outside the clearing hours, six firms cancelled nothing for 10 minutes.

**Cause:** The round trip was the sum of two transit bounds, which grow by the possible clock drift while no frame passes: seconds in a night. Loop detection read it once for each epoch.

**Fix:** A connection keeps the round trip itself, and raises it only from a frame that answers a recent one. Loop detection gets each new value, so a slow handshake no longer lasts for the epoch.

**Test:** `stale_state::night_outside_the_clearing_hours_does_not_delay_the_next_batch`, which failed before, and `round_trip_of_a_slow_handshake_does_not_outlast_the_next_batch`. The reproduction `clearing_hours_inflate_round_trips` passes.

**Cost:** None known.
