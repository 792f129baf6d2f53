# 738: A connection without a catch-up ended the refusal of a journal

- **Status:** fixed.
- **Found by:** an independent test of the core's fixes on real processes, by a model.
- **Symptom:** An invoice was in flight when its sequencer failed. On the next day that peer connected, and failed before the catch-up. The first day's journal
  was served without the invoice or a warning.
- **Cause:** The fix of [701](701.md) took the start of the outage for the end of the last synced connection.
- **Fix:** The replica records whether its last connection was synced. If not, that start counts only as an upper bound, as after a restart.
- **Test:** `later_connection_without_a_catch_up_does_not_confirm_the_period`, written with the fix, and the reproduction `journal_after_short_connection`,
  which failed before.
- **Cost:** After such a connection, each journal since the trustline's last entry waits for the peer.
