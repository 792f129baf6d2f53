# 6204: A refusal that no holder has yet is lost with the disk

- **Status:** open, and narrowed from a second to one sync and one message.
- **Found by:** seed 2,000,772 of `lost_directories_within_a_week`.
- **Symptom:** A queued document is refused, and its client is told. The disk is lost, the record returns the document as queued, and it is saved once the limit has room.
- **Cause:** The node shows a refusal before its holders have it. The log has not grown, so nothing marks the document as outdated. A dishonest holder that
  returns an old record has the same effect, if no honest one answers and either the log has not grown or a clock was wrong.
- **Fix:** A refusal no longer waits for the upload interval. Closing the rest would mean to hide it from the lists, the feed and repeated requests until the connected holders confirm it.
- **Test:** `refusal_reaches_the_holders_without_the_delay_of_other_changes` failed before. `refusal_is_listed_only_once_the_connected_holders_have_it` is expected to fail.
- **Cost:** One more upload for each batch of refusals, of which one is in flight at a time.
