# A recovering follower announces entries before it has written them

**Status:** Fixed.

**Found by:** Seed 28 of the campaign with failures past the deadlines (by a model).

**Symptom:** A follower with an empty disk sends its head, and then acknowledges the same head. The sequencer takes that for a violation, and closes the connection.

**Cause:** The follower's head waits for the sequencer's versions. Entries of the recovery record arrived during that wait, so the head left before their transaction
was durable, and that transaction then caused an acknowledgement.

**Fix:** The head is sent only while the log is durable, whichever wait has preceded it.

**Test:** `random_faults_past_the_deadlines_split_only_firms_that_were_away`, which failed before.

**Cost:** One more wait for the disk in that case.
