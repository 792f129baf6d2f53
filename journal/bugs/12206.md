# 12206: One inverted bit in `decisions.jsonl` makes the ledger corrupt

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The node and each backup since never started again.
- **Cause:** Lines without a checksum were merged into the ledger.
- **Fix:** Each line has a CRC-32. A line of release 0.5.0 must parse as a setting. If that release has merged a damaged one, the conversion of its ledger deletes the setting and starts a restore, which fetches all settings from the holders.
- **Cost:** Up to 11 bytes a line.
- **Test:** `no_inverted_bit_in_the_copy_of_the_decisions_changes_a_setting`, `checks/finds/operator/damaged_decision_copy_stops_node.py`. `damaged_setting_is_deleted_and_starts_a_restore`.
