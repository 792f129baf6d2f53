# 6204: A refusal that no holder has yet is lost with the disk

- **Status:** fixed.
- **Found by:** seed 2,000,772 of `lost_directories_within_a_week`.
- **Symptom:** A queued document is refused, and its client is told. The disk is lost, the record returns the document as queued, and it is saved once the limit has room.
- **Cause:** The node showed a refusal before its holders had it. The log has not grown, so nothing marks the document as outdated.
- **Fix:** The document stays queued until [a majority of the holders](../ended-documents.md) has the refusal.
- **Test:** `listed_refusal_outlasts_the_disk_and_keeps_its_cause`. Its first case was expected to fail before.
