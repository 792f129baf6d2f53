# A false `log_conflict` after restoring a backup from before a key replacement

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** Both ends listed the conflict for good.

**Cause:** A follower that has fetched the log again holds early batches under a later key, which the restored sequencer lacks.

**Fix:** A sequencer that may lack keys first follows the hashes to the follower's signed head without adopting anything. If they
arrive, it connects again and adopts that log. Accepting such batches at once would have adopted entries onto a log that really
differs.

**Test:** `backup_from_before_a_replacement_continues_a_log_that_was_fetched_again`. The tests of real nodes fail with the program
of 0.3.0.

**Cost:** That log is fetched twice.
