# 9603: A loop aborts until the cut-off of a slow clock, and is not idle in time

- **Status:** fixed.
- **Found by:** seed 22,001,725 of `meet_an_open_restore`, at 71cf9bc4.
- **Symptom:** The sequencer's clock is 564 s slow. From midnight until that clock's midnight, the follower aborts each lift of one loop. The backoff reaches 133 s, and outlasts the cut-off.
- **Cause:** A payment had left a provisional amount without debt. A cancel then takes that amount back, as a restore does, so the follower must refuse it after its own cut-off. Loop detection knew that only of restores.
- **Fix:** The follower reports no payable for such a cancel. The plan avoids the edge, and the loop is lifted right after the sequencer's cut-off.
- **Cost:** The network is silent while the loop waits. So the campaign's check of the residual now waits for the slower clock's cut-off, as its check of P5 already did.
- **Test:** `no_lift_takes_back_a_provisional_amount_between_the_cut_offs_of_two_clocks` had 7 aborts. `loop_that_aborts_until_a_late_cut_off_is_idle_in_time` runs the seed. Seed 22,013,460 had a similar symptom, and was not traced.
