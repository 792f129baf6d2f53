# The preview of a second invitation showed a limit that its acceptance ended

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** The preview said 1,000, and an invoice of 1.00 was then refused, because the inviter's side had become zero.

**Cause:** The fix of 606 showed the invited firm's own limit wherever the invitation offered zero.

**Fix:** The preview shows the offer again. The command and the page say that the invited firm's side keeps its limit there, and
the page leaves that field empty.

**Test:** `preview_shows_zero_for_a_limit_that_the_invitation_ends`.

**Cost:** The string cannot tell an empty cell of an accounts file from zero, so the preview also shows zero where the inviter's
side keeps its limit.
