# 11004: On slow disks, every lift of a long loop aborts

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Among 30 firms whose syncs take 0.8 s, nothing is cancelled in 600 s.
- **Cause:** `get_claim_expiry` allows nothing for the syncs of each hop, and retries lengthen only the reveal timeout.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/slow_disks_expire_claims_of_long_loop.py` is expected to fail. It is not in CI.
