# 12602: On a slow disk, a client that repeats a queued document never gets its refusal

- **Status:** fixed. Release 0.5.0 does not have it.
- **Found by:** seeds 42,000,576, 42,001,369 and 42,001,921 of `random_faults_past_the_deadlines`, and 42,001,798 of its variant with lost directories.
- **Symptom:** A follower whose syncs take over 2 s proposed the same document every 4 to 10 s for days, and answered each request as queued.
- **Cause:** A repeat listed the refusal that waited for the holders, and started a new attempt, because the cause may have ended. The reply timeout passed before that attempt was decided.
- **Fix:** The repeat gets the refusal if that is under a minute old, the synced log gives the same cause, and no other document is undecided. Any other repeat is decided again.
- **Cost:** One validation for such a repeat. Not measured.
- **Test:** `regression_seeds_of_repeated_refusals_break_no_promise`.
- **Also:** Seed 42,000,178 of `lost_directories_within_a_week`, which has such a disk too, was not idle in time. It passes with the fix, and was not traced further.
