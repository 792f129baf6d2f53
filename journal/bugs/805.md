# A rollback of the whole directory undoes decisions, and lost disks lose documents

**Status:** Fixed by the [recovery record](../recovery-record.md). What no holder has received is a [documented outcome](../split-attribution.md#second-reading-of-the-proofs). An old copy waited only a second for holders that had a withdrawal; [quorums](../ended-documents.md) fix that
(`rollback_does_not_undo_a_withdrawal_that_late_holders_have`). After three days, partners that never had the record replaced absent holders, and their answers counted. The
[replaced list is now stored](../ended-documents.md#replaced-holders) (`rollback_does_not_undo_a_withdrawal_that_replaced_holders_have`).
The rest describes 0.4.0.

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| After a snapshot is restored, a block or a write-off is gone, a withdrawn document is sent, and nothing asks for a confirmation | Those decisions are in no log | [Fixed](../rollback-detection.md) from the connection of a peer whose log has grown. If no log has grown, files and messages equal those of an ordinary restart. Until that connection, the other trustlines run with the old decisions | `rollback_does_not_silently_undo_a_block`, `rollback_does_not_silently_undo_a_write_off`, `rollback_does_not_send_a_withdrawn_document` |
| The same after a snapshot with memory is resumed, or an original wakes after its copy has stopped, although logs have grown | A trustline that has caught up in this run is not checked | The check found it, and was [removed](659.md): the two cases look the same, and a woken original must continue unattended | `rollback_does_not_silently_undo_a_write_off_in_a_resumed_process` |
| A `queued` document is lost with its issuer's disk | The peer was away, so there was one copy | None exists without a third holder. The specification promises only saved invoices | `queued_document_outlasts_the_disk_of_its_issuer` |
| Both ends return to old disks, and a saved invoice is gone | Both copies are destroyed | None exists without a third holder, and the specification lets each firm see only its own trustlines. Encrypted copies at other partners would be a new feature | `saved_invoice_outlasts_the_disks_of_both_ends` |

[610](610.md) is the same loss after a restore.

**Test of the fix:** `rollback_needs_a_confirmation_once_a_log_has_grown` and
`old_ledger_moved_directory_and_power_loss_need_no_confirmation`, on both sides of a trustline. Both were written with the fix.
The test of [346](346.md) failed before it.

**Cost:** Ledger version 5, one more file, and one write without a sync for each commit with entries (not measured).

A note in a log after each block, write-off or withdrawal would make that log grow, and so extend the detection. It was not built: it cannot reach
the blocked or absent peer that the decision is about, and any other trustline that is in use grows without it.
