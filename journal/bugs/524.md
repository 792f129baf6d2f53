# A flapping link on no loop delays all lifts for 330 s

**Status:** fixed

**Found by:** an independent test on real processes, by a model.

**Symptom:** While a leaf's connection was reset every 5 to 12 s, a ring cleared after 332 to 339 s.

**Cause:** Each return of the link flooded a wait of a fifth of the series so far, which outlasted the next return.

**Fix:** A wait for an acknowledgement lasts at most a fifth of the planning time, which starts anew after each return.

**Test:** `early_lifts::flapping_link_of_a_leaf_delays_a_loop_no_longer_than_an_absent_one`, which I ran only after the fix. The reproduction `flapping_link_delays_other_loop` takes 122 s on real nodes. With a flapping link of the ring itself, five runs took about 120 s, and one on an overloaded machine 332 s. `flapping_link_of_a_loop_delays_lifts_no_longer_than_an_absent_one` has that case.

**Cost:** Not measured.
