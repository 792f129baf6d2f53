# 7551: An inverted bit in a trustline's row gives a wrong balance

- **Status:** fixed for `trustlines`, `outbox` and `lifts`. [7552](7552.md) has the other tables.
- **Found by:** single inverted bits in the ledger of a stopped node. Of 42 in `trustlines`, 4 changed a balance or a limit, and 6 were noticed.
- **Symptom:** The node starts, syncs with its peer, and shows 10,255.65 for 31,227.17. The heads are equal, so the peer notices nothing.
- **Cause:** Only blocks, the WAL and the lift log had checksums, and a start does not replay the logs.
- **Fix:** In format 8, these rows end with a CRC-32 of their key and content. A node with a damaged one does not start.
- **Test:** `each_changed_byte_of_a_trustline_or_a_queued_document_is_detected`.
