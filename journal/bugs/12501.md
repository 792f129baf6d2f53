# 12501: After `recover`, a firm that is reachable through a relay waits for its owner

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes, as a regression of the fix of [12201](12201.md).
- **Symptom:** The only partner relays and answers, and the node stayed in `waiting_for_owner`.
- **Cause:** The node judged its reachability before it had taken that partner as a relay.
- **Fix:** A partner that announces itself as a relay makes the node reachable.
- **Cost:** None.
- **Test:** `checks/finds/operator/relayed_firm_waits_for_owner_after_recover.py`.
