# 11112: Commands fail once a provisional amount exceeds one trillion

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** After three loops of 400 billion, each command for that peer exited with "unexpected response".
- **Cause:** The client read five computed sums with the bound of a single document.
- **Fix:** It reads them as totals.
- **Cost:** None.
- **Test:** `checks/finds/stress/commands_fail_on_sums_over_one_trillion.py`.
