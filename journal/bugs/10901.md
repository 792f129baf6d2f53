# 10901: After `block`, a reconnected neighbour never settles, and two blocks split the running neighbours

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A firm crashed in a lift, and a holder of its record blocked its key. The two connected and never synced, so the edge was still reserved after 16 days. With both neighbours blocking for 8 days, the lift aged and aborted, and a running firm lost 1,000.
- **Cause:** A blocked key gets no inventory, and the blocked firm waited for one before it compared the logs. Its unsynced connections counted for the quorum and for the age of the lift.
- **Fix:** A holder that has blocked the key is not awaited. A connection counts for the quorum and the age only once it has caught up. See [blocked keys](../blocked-keys.md).
- **Cost:** None known.
- **Test:** `firm_that_is_blocked_while_it_is_down_settles_after_its_restart`, `connections_that_never_catch_up_do_not_age_a_lift`, and `checks/finds/lifts/blocked_firm_never_settles_after_a_reconnection.py` and `blocks_split_the_running_neighbours.py`.
