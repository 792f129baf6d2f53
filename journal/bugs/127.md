# A dispute before the catch-up holds the wrong invoice

**Status:** fixed

**Found by:** core (a model)

**Symptom:** Both firms had an invoice 1001, and the backup only the owner's. The dispute held that one.

**Cause:** The default direction and amount came from the stale log.

**Fix:** As for row 108.

**Test:** node `answers::dispute_before_the_catch_up_holds_the_invoice_that_the_whole_log_implies`. It was written after the fix.

**Cost:** As for row 108.
