# 9607: A reservation outlasts its resolution timeout after a block and a lost disk

- **Status:** fixed by the work on [blocked keys](../blocked-keys.md) and on recovery. The single commit was not determined.
- **Found by:** seed 22,011,179 of `blocked_keys`, at 71cf9bc4.
- **Symptom:** Firm 2 starts a 3-hop lift, blocks firm 0 for 6 s, and loses its disk. It is back at 12 s, but exchanges no frame with firm 0 until 54 s. The edge then aborts, 11 s past the bound.
- **Cause:** The seed's trace fits [10908](10908.md): the record returns the block, and a blocked key could connect only while the blocker knew of an open lift. An empty disk knows of none. The wrong clock of the seed is not needed.
- **Test:** `reservation_resolves_in_time_after_its_firm_blocks_a_neighbour_and_loses_its_disk` interrupts a lift so at each step. It fails on the code of 0.5.0, and passes now.
