# A backup's document in the sequencer's tail bypasses the pause

**Status:** fixed

**Found by:** operator, clients (models)

**Symptom:** An invoice that the outbox listed as `restored` was saved at the first connection.

**Cause:** The sequencer sends its stored tail during the catch-up, and only the outbox was paused.

**Fix:** Once the follower's signed head shows that it lacks the tail, a tail with a paused document is dropped. A dropped
document that was in no outbox becomes a refusal.

**Test:** simulation `answers::paused_document_in_the_tail_waits_unless_the_follower_has_it` failed before the fix. Also
`document_of_a_dropped_tail_is_not_sent_without_its_owner`.
`lift_stays_whole_whichever_of_its_entries_is_dropped_with_a_paused_document` covers a tail with entries of a lift.

**Cost:** If the follower too has a disk of exactly that age, the dropped entries are no longer recovered from the tail.
