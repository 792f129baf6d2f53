# 7704: One late reservation ends clearing on a connection

- **Status:** fixed.
- **Found by:** seed 7,711,068 of `lost_directories_within_a_week`, which left a cycle of 22.60.
- **Symptom:** A sequencer appends a reservation and sleeps for over a day before it sends it. The connection survives, as when both ends share a suspended host.
  The trustline then stays out of clearing until the next connection.
- **Cause:** The follower took the old booking time for backdating, and suspended clearing for the whole connection.
- **Fix:** It still aborts that lift, and resumes once a lift settles at a recent booking time. A sequencer that keeps its times in the past stays excluded.
- **Test:** `reservation_that_a_sleeping_sequencer_sends_late_stops_no_later_lift`.
