# Tests pass without the situation that they are about

**Status:** Partly fixed.

**Found by:** A review of the tests (by models).

**Symptom:** `closing_time` passed although no lift was open at its signals.

**Cause:** It polls for open lifts, which last milliseconds, and also continues if the network is idle.

**Fix:** A second test makes the interruption certain. A proxy in front of one firm of a ring passes only the bytes that had
arrived before the last poll. A settlement needs further frames, so on any schedule a poll sees the reservation at both ends first.
The proxy then stays shut while three firms get SIGSTOP, SIGKILL and SIGTERM. The test asserts that a running firm still has the
reservation, and after the restarts that the loop is cancelled without a split. The first test is unchanged, and can still miss its lifts.

Not done here: `transfers/property.rs` still answers from the ground truth and interrupts no request, and no test of a power loss was added for
`transfers.sqlite` or `withdrawals.txt`.

**Test:** `closing_time_with_a_lift_that_is_held_open_changes_no_net_position`.

**Cost:** None.
