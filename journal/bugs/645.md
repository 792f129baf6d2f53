# A waiting acceptance overrode a later limit that was `saved`

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** The owner restated a limit of 1,000 while an acceptance of 50,000 waited. The answer was `saved`, and the limit
became 50,000.

**Cause:** Only a request that made a document ended earlier invitations and acceptances.

**Fix:** A request without a document, and a first opening by key, end those that have another value for a stated setting. Ending
all of them was rejected: a repeated accounts file would end invitations that agree with it. An accounts file now changes limits
before it renews its invitations. [657](657.md) extends this to a restatement after a start.

**Test:** `restated_limit_ends_a_waiting_acceptance_on_each_route`, `restated_limit_ends_only_an_invitation_with_another_limit`.
Both failed before the fix.

**Cost:** After a restated limit, that peer cannot use an older invitation with another limit.
