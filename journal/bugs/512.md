# Five findings of a review of the search

**Status:** fixed

**Found by:** a review by a model.

**Symptom:** By reading: a lost claim on unequal links excluded an honest link, a saturated hub did not reopen a link, and two values outlasted their plan. The hub's case then occurred in a test: 300 walks a second bounced off dead ends for good, at 45%.

**Cause:** A claim's lifetime followed each node's own links. Reports came after all waiting walks. `repair_at` and `max_planned_sum` were never reset.

**Fix:** Claims expire by a function that is the same at all nodes, unless a node's own links show that the loop needs over 15 s. A node reopens its payables before it moves walks. Steady trade ends a pending repair, and an empty plan resets the sum. From the same review: a suspension at most doubles, and a claim with the id of a visit is released.

**Test:** `stale_state::lost_claim_on_unequal_links_excludes_only_the_link_of_its_loss`, which I did not run before the fix. `contention::overloaded_hub_pauses_links_and_still_clears_every_loop` failed without the reopening once other changes had moved its timing. The other four changes have no test of their own.

**Cost:** A lost claim is noticed up to 20 s later. On a long loop with unequal links, the wrong link can still be excluded.
