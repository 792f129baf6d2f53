# A rollback of the whole directory undoes decisions, and lost disks lose documents

**Status:** Open. No code was tried for any part.

**Found by:** The documents (by models).

| Symptom | Cause | Analysis of a fix | Test, expected to fail |
|---|---|---|---|
| After a snapshot is restored, a block or a write-off is gone, a withdrawn document is sent, and nothing asks for a confirmation | Those decisions are in no log | If no log has grown since the snapshot, none exists: files and messages equal those of an ordinary restart, and a question after each restart would stop unattended nodes. Otherwise a peer's log that is ahead of what this node can have signed shows the rollback, and the node could require the confirmation of a restore. The other trustlines can clear before that peer connects, so this narrows the bug without ending it | `rollback_does_not_silently_undo_a_block`, `rollback_does_not_silently_undo_a_write_off`, `rollback_does_not_send_a_withdrawn_document` |
| A `queued` document is lost with its issuer's disk | The peer was away, so there was one copy | None exists without a third holder. The brief promises only saved invoices | `queued_document_outlasts_the_disk_of_its_issuer` |
| Both ends return to old disks, and a saved invoice is gone | Both copies are destroyed | None exists without a third holder, and the brief lets each firm see only its own trustlines. Encrypted copies at other partners would be a new feature | `saved_invoice_outlasts_the_disks_of_both_ends` |

[610](610.md) is the same loss after a restore.

**Cost:** None.
