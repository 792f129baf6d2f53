# Nearly every claim is refused on a loop whose firms keep pausing

**Status:** Fixed, by undoing the second fix of [518](518.md). No release has the bug.

**Found by:** An independent test of that fix on real processes (by a model).

**Symptom:** Several links or hosts of a ring of 12 to 30 firms stall for seconds, again and again. Six of eight runs cleared nothing
in 600 s. Commit 9b7804b clears each in 30 to 110 s.

**Cause:** A node refused a claim whose frame had waited for over 1 s, and every prompt frame allowed another refusal. The chance
that no hop refuses falls exponentially with the number of stalling hops, and the walks back off to 120 s.

**Fix:** No claim is refused for its delay. That reopens 518, which is the lesser bug: it delays the release of edges after two pauses
and a failure, while this one broke P5. One refusal for each link in several minutes was weighed and not built. Ten stalling links could still
refuse ten claims in a row, and the backoff between them can exceed the 600 s.

**Test:** `reveal_timeout::loop_with_many_firms_that_keep_pausing_clears`. Before, 8 of its 12 runs cleared nothing.

**Cost:** Row 518.
