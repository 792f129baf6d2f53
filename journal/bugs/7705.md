# 7705: A holder from a late locator gets no upload

- **Status:** fixed.
- **Found by:** seed 7,720,603 of `lost_directories_past_the_deadlines`, in which a refusal waited for that holder for good.
- **Symptom:** After a lost disk and the owner's confirmation, a partner connects, and another then returns a locator that names it as a holder. It gets no record on that connection.
- **Cause:** Only a change that the node itself made to its list of holders started an upload.
- **Fix:** Adopting a locator reviews the connection of each of its holders.
- **Test:** `regression_seed_of_a_holder_from_a_late_locator_breaks_no_promise`.
