# Three tests could fail by chance

**Status:** Fixed.

**Found by:** A review of the tests (by models).

**Symptom:** Over 256 nodes shared loopback addresses; a run of `month.rs` could span UTC midnight; a request could outlast an
invitation of 2 s.

**Cause:** A counter of one byte, and two assumptions about time.

**Fix:** Each node gets its own of 16 million addresses. The month waits if midnight is under 3 minutes away. The invitation is
made again with a longer validity if its request was too slow.

**Test:** The same tests, with unchanged assertions.

**Cost:** None.
