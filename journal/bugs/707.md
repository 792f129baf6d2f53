# 707: The feed's cursor, a refund's history, and the count of stale trustlines

**Status:** fixed in the node. **Found by:** core, reports (models).

**Symptom:** A power loss expired the feed's cursor. The history of a refund answered 500. With `allow_stale`, the count of stale trustlines was 0.

**Cause:** The books' commits are not synced, and were applied again in another order. The history looked for a notice on the refund's day, which has none.
`allow_stale` skipped the check that counts.

**Fix:** The feed syncs the books before it returns a new cursor. The history names the notice of the lift that is refunded. The count is always made.

**Test:** `history_of_a_refund_names_the_notice_of_the_earlier_lift`, which failed before, and `trustline_that_the_backup_has_closed_is_stale_after_the_restore`.
`failed_write_of_an_export_and_failed_sync_of_the_feed_are_errors` shows the sync, and the reproduction `feed_cursor_lost_at_power_loss` the power loss.
The setup of the reproduction `history_of_refund` takes the first item of `/v1/documents` for the payment, but that is now the set-off on account. A copy that
adds `kind=payment` to that request passes.

**Cost:** One sync for each page of the feed that has entries.
