# 12007: For a week after a finished restore, a plain crash keeps a connected loop's lift open

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The edges before the restarted firm stayed reserved until a partner outside the loop connected.
- **Cause:** Each start within a week of a restore took every trustline for one that had not caught up since.
- **Fix:** A start uses the stored list of those trustlines. An empty log also counts as one.
- **Cost:** None known.
- **Test:** `absent_partner_keeps_no_lift_open_after_a_restart_that_follows_a_finished_restore`, and `checks/finds/lifts/crash_after_an_earlier_restore_keeps_a_lift_open.py`.
