# Lifts abort without end behind a slow disk

**Status:** partly fixed

**Found by:** earlier journal entries, written by models, and fresh campaign seeds.

**Symptom:** Seeds 81002518 and 91001629 exceeded a million frames.

**Cause:** In both, a disk took almost 4 s for each sync for days. A lift needs two or three of them, but its reveal timeout follows the claim, which waits for no disk. So it aborted, and was retried every 400 s.

**Fix:** From the third failure on its first link, a lift gets a reveal timeout of 12 s. A ring of eight with syncs of 3.9 s then clears within 115 s in six of six runs; one of them took 1,936 s before. With 18 s, syncs of 5 s cleared too, but edges stayed reserved for 21 s, which an existing test forbids. A second stage gives 40 s once the link has been suspended for over 60 s, which takes about five failures. A disk that needs only the first stage rarely gets there on one ring, but can where several loops share it. Syncs of 5, 6.5 and 8 s then clear in 13 of 13 runs each, and of 9 s in 12. **Open:** slower disks. Their attempts and the pauses between them exceed the 600 s, and each further stage holds the other firms' edges longer.

**Test:** `stale_state::loop_through_a_slow_disk_clears_instead_of_aborting_for_good`, and both seeds in `campaign::regression_seeds_of_p5_and_of_endless_traffic_break_no_promise`. `stale_state::loop_through_a_very_slow_disk_clears` failed before the second stage. `open_clearing_bugs::loop_through_a_disk_with_syncs_of_twenty_seconds_clears` is expected to fail.

**Cost:** A retried lift can hold its edges for 6 s longer, and for 34 s longer after five failures. [514](514.md) has the campaign seeds that show it, and why the second stage stays.
