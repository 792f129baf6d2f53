# 262: A lasting rise of a link's delay stopped bilateral set-offs

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** With a delay that rose by 1.3 s, opposite invoices stayed open for hours, and the sequencer pinged in each round trip.
- **Cause:** The fix of [260](260.md) took every later frame for stalled.
- **Fix:** The second late pong in a row counts as prompt.
- **Test:** `set_offs_continue_after_the_delay_of_a_connection_has_risen`, which failed before, and the reproduction
  `delay_rise_stops_set_offs`.
- **Cost:** On a link with a round trip of over a second, a set-off can pass a hold whose report is in transit.
