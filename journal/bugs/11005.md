# 11005: With a closed trustline and a slow link, the short loop wins for good

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A loop of 3 is lifted instead of one of 8, and 37.5% is cancelled.
- **Cause:** `FinalLinks::add_link` waits for the node's own hop times, not for the end of planning.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/clearing/closed_trustline_loses_longer_loop.py` is expected to fail. It is not in CI.
