# An accounts file was `saved` although a change in flight overrode it

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by a model).

**Symptom:** After a kill, a row with the stored limit answered `saved`. The peer had an unanswered change to a higher limit,
which then applied.

**Cause:** The route trusted the stored terms if `entry-counts.json` confirmed the log. That file says nothing of entries in
flight.

**Fix:** Every route that states terms uses `plan_change`, which calls terms saved only if the log is complete.

**Test:** `accounts_file_follows_a_change_that_only_the_peer_has`. It failed before the fix.

`applies_the_terms_of_an_accounts_file_and_queues_nothing_for_its_repeat` asserted `saved` after a kill. It now asserts that with
an absent peer in the same run, and `queued` after the kill.

**Cost:** Between a start and the first connection of a peer, its row is `queued` and adds an entry, even if it changes nothing.
