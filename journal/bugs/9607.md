# 9607: A reservation outlasts its resolution timeout after a block and a lost disk

- **Status:** open, and only partly traced. It costs time.
- **Found by:** seed 22,011,179 of `blocked_keys`, at 71cf9bc4.
- **Trace:** Firm 2 starts a 3-hop lift, blocks firm 0 for 6 s, and loses its disk. It is back at 12 s with a clock that is over eight years behind. Firm 0 sends it the reservation only at 54 s, after further faults from 46 s on, and the edge aborts at once. That is 11 s past the bound.
- **Not traced:** Why the trustline does not catch up between 12 and 46 s.
- **Test:** `reservation_resolves_in_time_after_a_block_and_a_lost_disk` runs the seed, and is expected to fail.
