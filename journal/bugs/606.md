# A second invitation reset a limit, a code or the set-off delay

**Status:** Fixed.

**Found by:** The independent test of the page, and the independent test of the network (by models).

**Symptom:** An empty cell became a limit of 0 and replaced the account code. After a lost disk, a delay of 720 hours became 1.

**Cause:** The invitation did not record which limits were omitted, and the opening was built from a log that had not caught up.

**Fix:** The inviter leaves omitted limits out of its opening and keeps an existing code. Where an invitation offers zero, the
invited firm keeps its own limit; an intended zero is enforced by the inviter's side. That keeps the string readable by 0.3.0. An
opening drops a shorter delay when it is sent, which is after the catch-up.

**Test:** `empty_cell_of_a_second_invitation_keeps_the_limit_and_the_code`, `invitation_after_a_lost_disk_keeps_a_longer_delay`.
The tests of real nodes fail with the program of 0.3.0.

**Cost:** After a lost disk, the preview cannot show the longer delay.
