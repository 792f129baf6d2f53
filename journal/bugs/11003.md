# 11003: A firm that keeps restarting blocks a loop without corrections

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A firm beside the loop restarts every 20 to 40 s, and no lift starts in 600 s.
- **Cause:** In `FinalLinks`, each restart starts a new wait of 130 s for each link, and the waits are out of phase.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/restarting_firm_blocks_loop_without_corrections.py` is expected to fail. It is not in CI.
