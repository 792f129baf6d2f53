# Tests pass without the situation that they are about

**Status:** Fixed.

**Found by:** A review of the tests (by models).

**Symptom:** `closing_time` passed although no lift was open at its signals.

**Cause:** It polls for open lifts, which last milliseconds, and also continues if the network is idle.

**Fix:** A second test makes the interruption certain. A proxy in front of one firm of a ring passes only the bytes that had
arrived before the last poll. A settlement needs further frames, so on any schedule a poll sees the reservation at both ends first.
The proxy then stays shut while three firms get SIGSTOP, SIGKILL and SIGTERM. The test asserts that a running firm still has the
reservation, and after the restarts that the loop is cancelled without a split. The first test is unchanged, and can still miss its lifts.

The [model test](../payment-model.md) gives wrong answers and interrupts requests, which `transfers/property.rs` does not. That older
test is unchanged, because only it has bank charges and other payers. Three tests simulate a power loss for `transfers.sqlite` and
`withdrawals.txt`. They passed at once, and were not tried against a build without syncs.

**Test:** `closing_time_with_a_lift_that_is_held_open_changes_no_net_position`, `books_each_payment_once_and_clears_no_paid_debt`,
`transfers_survive_with_and_without_another_connection`, `transfer_of_a_killed_process_survives_once_the_next_one_has_read_it` and
`withdrawals_survive_also_after_an_incomplete_line`.

**Cost:** None.
