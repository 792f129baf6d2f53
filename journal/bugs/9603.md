# 9603: A loop aborts until the cut-off of a slow clock, and is not idle in time

- **Status:** open, and only partly traced. It costs time.
- **Found by:** seed 22,001,725 of `meet_an_open_restore`, at 71cf9bc4.
- **Symptom:** Three firms still have timers 600 s after the last fault, and have sent nothing for 195 s.
- **Trace:** The clock of firm 2, the sequencer of both its trustlines on the loop, is 564 s slow. From just after midnight until that clock's midnight, firm 0 answers each reservation from firm 2 with an abort, although the claim has gone around. The intervals between the attempts double up to 133 s. The set-offs of the cut-off follow 10 s after the last attempt, and no further lift starts before the check.
- **Not traced:** Why firm 0 aborts a lift that it has claimed, and whether the remaining timers are only the backoff.
- **Also seen:** Seed 22,013,460 of the same set ends with timers at four firms, 92 s after its last frame. It also has a clock that steps back 550 s at midnight, and was not traced further.
- **Test:** `loop_that_aborts_until_a_late_cut_off_is_idle_in_time` runs the seed, and is expected to fail.
