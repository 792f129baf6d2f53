# 11706: One failed relay splits two running firms

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** A relay that carries two edges of a loop fails during a lift for 8 days. One firm loses 1,000.00.
- **Cause:** One failure cuts two links, and a node must decide at its deadline.
- **Not fixed:** Not attempted yet.
- **Test:** `checks/finds/lifts/one_failed_relay_splits_a_lift.py` is expected to fail. It is not in CI.
