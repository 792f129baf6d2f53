# 207: An import relied on another hold

- **Status:** fixed. The last gap needed a peer of 0.3.0, which is no longer supported.
- **Found by:** the independent tests of the clients and the page, by models.
- **Symptom:** An import said `held` without a hold of its own, and the other hold ended later. With a peer of 0.3.0 it held
  nothing, not even the free part.
- **Cause:** `hold_difference` counted every own hold. The old entry rules refuse overlapping holds.
- **Fix:** An import counts only its own holds. With an old peer it holds what there is room for and notes the rest, which a
  review adds once there is room. The node keeps a transfer's hold while its release would open that gap.
- **Test:** `counts_no_hold_of_another_purpose`, `gives_a_hold_an_unused_number_after_a_withdrawal` and
  `holds_beside_another_hold_with_a_peer_of_ledger_version_3`, which failed before. Expected to fail:
  `holds_without_a_gap_after_the_owners_release_with_a_peer_of_ledger_version_3`.
- **Cost:** If an open transfer and a difference are the same money, both amounts are held until the transfer is decided.
- **Why the gap stays:** the old rules refuse the second hold until the first has ended, and set off with the release itself. So no order of the two entries works. The node could refuse the
  owner's release, which leaves that hold for as long as the firm owes anything. Or it could disable set-offs around the two entries, which changes the terms at the other firm, and
  leaves them off after a crash with a lost outbox. Neither was built.
