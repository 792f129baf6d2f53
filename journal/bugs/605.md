# An older invitation undid a lowered limit

**Status:** Fixed.

**Found by:** The independent test of the network (by models).

**Symptom:** A limit that a newer invitation had lowered to 100 returned to 50,000.

**Cause:** Only commands superseded invitations; an accepted invitation did not.

**Fix:** A redemption supersedes the older invitations, and an acceptance those that the invited firm had made. The check is
repeated on the engine's thread when the opening is built. A change of terms supersedes before it is submitted.

**Test:** `invitation_does_not_undo_a_limit_of_a_newer_one`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** Invitations of one accounts file have the same age, and do not supersede each other.
