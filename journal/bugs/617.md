# An acceptance applied at one end, was lost, or was never offered

**Status:** Fixed.

**Found by:** The independent test of the network, the independent test of the page, and a review of the code (by models).

**Symptom:** A reconnection applied a waiting acceptance, even of a revoked invitation. A kill lost the account code. A repeat
after a timeout was not offered.

**Cause:** A dial counted as the inviter's answer, and neither end stored what remained to do.

**Fix:** The invited firm stores its acceptance before it shows the proof, and repeats it until it is answered. The inviter
records a pending change, and offers an accepted invitation until the other opening is in the log. It also offers a revoked one
until it expires, so that a waiting acceptance gets its refusal.

**Test:** `acceptance_applies_at_both_ends_or_neither_after_a_kill_at_any_write`,
`reconnection_does_not_apply_a_waiting_acceptance`, `offers_to_a_silent_address_take_few_sockets`. The tests of real nodes fail
with the program of 0.3.0.

**Cost:** One more write of `contacts.json` for each acceptance. At most 256 offers run at once.
