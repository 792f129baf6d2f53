# An import relied on another hold

**Status:** fixed; with a peer of 0.3.0 an import still cannot hold what another hold of this firm covers.

**Found by:** clients, page (all models).

**Symptom:** An import said `held` without a hold of its own, and the transfer's hold ended later. After a withdrawal the number
of its hold collided.

**Cause:** `hold_difference` counted every own hold, and took the entry count for a unique number.

**Fix:** An import counts only its own holds (`import/holds.rs`). The number has the amount, and its count rises until the log and
the outbox lack it.

**Test:** `counts_no_hold_of_another_purpose`, `gives_a_hold_an_unused_number_after_a_withdrawal`. Both failed before the
fix. Expected to fail: `holds_beside_another_hold_with_a_peer_of_ledger_version_3`. The old entry rules refuse that hold, and the
row is reported as refused.

**Cost:** If an open transfer and a difference are the same money, both amounts are held until the transfer is decided.
