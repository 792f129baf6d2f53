# A reservation names a healthy firm as awaited

**Status:** fixed

**Found by:** core (a model)

**Symptom:** While the downstream neighbour was paused, the list named the upstream one.

**Cause:** `find_awaited_link` ignored an edge that was only offered.

**Fix:** It considers every open edge.

**Test:** simulation `answers::reservation_names_the_peer_that_has_not_answered_the_offer`. It failed before the fix.

**Cost:** None.
