# A repeated `invite` was unusable, and a wrong clock extended invitations

**Status:** Fixed.

**Found by:** The independent test of the network (by models).

**Symptom:** The same refused string was printed for 14 days. Later invitations lasted 379 days.

**Cause:** A repeat ignored the relays and the changes since. One time both ordered invitations and set their expiry.

**Fix:** A repeat renews a superseded invitation under the same string, so that a mailed one stays valid, and replaces one whose
relays are all gone. The expiry follows only the clock.

**Test:** `repeated_invite_prints_an_invitation_that_can_be_accepted`,
`change_under_a_wrong_clock_does_not_extend_later_invitations`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
