# A restart restores withdrawn pruning

**Status:** fixed

**Found by:** the independent test of clearing, a model.

**Symptom:** A crash of seconds left a triangle uncleared after 610 s, shown as `no_cycle`.

**Cause:** Both ends of a restored link adopted its old pruning as their own. The restarted node no longer knew which withdrawal elsewhere would end it.

**Fix:** No pruning is restored, as small networks already did. An offer of release 0.3.0 is answered with zero, which withdraws it there. Tracking the reasons through a restart was considered and not built. A restored link also sends its reach again, because a `Plan` that crosses the offer is dropped (the suspected case `restored_link_loses_reach`).

**Test:** `stale_state::restart_restores_no_withdrawn_pruning`. It failed before in 8 of 8 runs. `restored_link_carries_the_reach_again` follows that case, but passed before too, so that part rests on reading. The reproduction `restart_restores_withdrawn_pruning` passes.

**Cost:** After an outage, levels replace the pruning near that link. Not measured by itself.
