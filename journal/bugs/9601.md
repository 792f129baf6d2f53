# 9601: A follower with a slow clock refuses an `unlock` entry that no clock proof covers

- **Status:** fixed.
- **Found by:** seed 21,012,117 of the set with lost directories past the deadlines, at b8b4ef77 ([6207](6207.md)).
- **Symptom:** The follower closes each connection with "a booking time is more than a day ahead of this node's clock", so the trustline saves nothing. Once its clock is corrected, the trustline syncs and both ends clear the violation. It needs no old disk.
- **Cause:** A follower accepts booking times up to a day after its clock, or after a proof of its clock that the sequencer returns. The sequencer renews an old proof before it books a document (`Link::needs_clock_reading`), but not before it books the entry of a lift. In the seed it slept for a week, and booked an `unlock` entry at the moment of waking, while the trustline still counted as synced. Its proof was a week old. The follower came back four years behind, so neither its clock nor the proof covered that entry.
- **Fix:** `unlock` and `settle` entries share one queue, which waits for the answer to a ping if the proof is old. Lowering the booking time to the proof instead could move a commit to an earlier cut-off. Closing all connections after a sleep would cover only this trigger.
- **Cost:** One round trip, if the proof is over 18 hours old or the follower's clock is over an hour behind, and no frame has arrived for 10 s.
- **Test:** `follower_with_a_slow_clock_catches_up_on_the_unlock_of_a_sequencer_that_slept`, and `checks/finds/lifts/unlock_after_a_sleep_stops_the_trustline.py`.
