# 11003: A firm that keeps restarting blocks a loop without corrections

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real processes of 3634e900.
- **Symptom:** A healthy loop of four firms cancelled nothing in 600 s while a fifth firm restarted every 20 s.
- **Cause:** Each return of that firm made the plan of two links grow, which started a new wait of 130 s on each. The waits were out of phase, so the links were never open together.
- **Fix:** A link has one wait, which counts only the time for which it has a plan. After its limit the link stays open until most of its plan has been lifted.
- **Cost:** A link whose wait is used up has no protection against a further outage until that lift. Not measured.
- **Test:** `final_links::firm_that_keeps_restarting_beside_a_loop_without_corrections_delays_it_only_once`, which failed in 8 of 16 runs, and `checks/finds/clearing/restarting_firm_blocks_loop_without_corrections.py`.
