# 149: A node issued and released a hold without end

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** Open credits of 600 and 400 held an invoice of 1,000. After a credit note of 100, both logs grew by two entries a second, also after a restart.
- **Cause:** The review issued one hold of 900 to replace both. The next one released the largest hold first, which was that replacement.
- **Fix:** A hold of exactly the demanded amount is the last to be released.
- **Test:** `one_hold_replaces_those_of_two_credits_after_a_credit_note`, which failed before.
- **Cost:** None.
