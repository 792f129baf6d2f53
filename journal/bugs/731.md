# 731: A set-off that a closing had moved was in no export

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** An export closed a day while a set-off of it was unconfirmed. The next day's export, which closed nothing, was served without it.
- **Cause:** The check for entries in flight compared the period with their booking dates, although the export uses their export dates.
- **Fix:** It uses the date under which the file has the entry, also for what an absent sequencer may have.
- **Test:** `entry_in_flight_that_a_closing_moves_refuses_the_next_export_that_closes_nothing`, which failed before.
- **Cost:** Such an export waits for the peer.
