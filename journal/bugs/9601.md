# 9601: A follower with a slow clock refuses an `unlock` entry that no clock proof covers

- **Status:** open. It costs time, and no amount is wrong.
- **Found by:** seed 21,012,117 of the set with lost directories past the deadlines, at b8b4ef77 ([6207](6207.md)).
- **Symptom:** The follower closes each connection with "a booking time is more than a day ahead of this node's clock", so the trustline saves nothing. Once its clock is corrected, the trustline syncs and both ends clear the violation. It needs no old disk.
- **Cause:** A follower accepts booking times up to a day after its clock, or after a proof of its clock that the sequencer returns. The sequencer renews an old proof before it books a document (`Link::needs_clock_reading`), but not before it books the entry of a lift. In the seed it slept for a week, and booked an `unlock` entry at the moment of waking, while the trustline still counted as synced. Its proof was a week old. The follower came back four years behind, so neither its clock nor the proof covered that entry.
- **Not tested:** A `settle` entry takes the same path, so the end of a lift that has waited for over a day may have the same effect if the follower fails before it gets that entry.
- **Not fixed:** The missing rule is that the sequencer books no entry of any kind beyond its proof. `unlock` and `settle` entries would then wait for the answer to a ping, which needs a queue for unlocks and changes the times of a release. Lowering the booking time to the proof instead could move a commit to an earlier cut-off. Closing all connections after a sleep would cover only this trigger.
- **Test:** `follower_with_a_slow_clock_catches_up_on_the_unlock_of_a_sequencer_that_slept` is expected to fail. It also asserts the recovery after the clock is corrected.
