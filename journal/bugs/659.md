# An original that woke after its copy had stopped switched clearing off

**Status:** Fixed. It was a regression by the [detection of rollbacks](../rollback-detection.md).

**Found by:** The load test of that detection (by a model).

**Symptom:** The original restarted as a restored node and waited for a confirmation. Release 0.3.0 continued, and unattended
set-ups depend on that.

**Cause:** The copy had signed longer logs than the original had recorded, which is the proof of a rollback.

**Fix:** A trustline that has caught up in this run is not checked.

**Test:** `original_that_resumes_after_its_copy_needs_no_confirmation`, on both sides of a trustline. It failed before the fix.

**Cost:** The copy's write-offs, blocks and withdrawals are lost without a question, as in 0.3.0, and a resumed snapshot of
memory is missed ([805](805.md)). An original that restarts before it has caught up still asks.
