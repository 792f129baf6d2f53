# The preview of a second invitation showed a limit that its acceptance ended

**Status:** Fixed.

**Found by:** The second independent test of the operator's tools (by models).

**Symptom:** The preview said 1,000, and an invoice of 1.00 was then refused, because the inviter's side had become zero.

**Cause:** The fix of 606 showed the invited firm's own limit wherever the invitation offered zero. The string could not tell a
zero from an empty cell of an accounts file.

**Fix:** Showing zero in both cases failed the reproduction `second_invitation_resets_limit`, whose client sends the preview's
values back. So an invitation now marks its omitted limits, in four bytes of its nonce, because 0.3.0 refuses a further field. The
preview shows the existing limit only for such a mark, and only from a complete log. The page leaves a zero empty, and does not
send unchanged values.

**Test:** `preview_shows_zero_for_a_limit_that_the_invitation_ends`,
`preview_shows_the_limit_that_an_empty_cell_keeps_once_the_log_is_complete`.
Seen to fail with the program from before the fix.

**Cost:** A marked nonce has 96 random bits instead of 128. Before the log has caught up, the preview shows zero for a limit that
stays. A cell that changes from empty to 0 makes a new invitation.
