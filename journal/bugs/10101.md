# 10101: A second payment for an ended announcement stops a node at every start

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Two transfers quote one announcement, or the announcement is released between them. The node exits when it writes the second, and again on every connection.
- **Cause:** The ledger accepted an entry whose release key was taken, and SQLite refused that key. The simulator's store enforced no keys.
- **Fix:** The ledger refuses the entry with every version's rules, and the simulator's store enforces the keys of SQLite. Directories that 0.5.0 had left in this loop started and synced after either end, or both, had upgraded.
- **Cost:** Not measured.
- **Test:** `checks/finds/core/second_transfer_for_an_announcement_stops_the_node.py`, `payment_for_an_ended_announcement_takes_no_second_release_key`.
