# 12700: `verify` calls release 0.5.0's statement of a written-off firm altered

- **Status:** fixed. No release had it.
- **Found by:** a tester, which is a model.
- **Symptom:** A statement that 0.5.0 has written fails `verify` if the firm has provisional amounts in both directions, or if the source has changed since the lift.
- **Cause:** The verifier replayed the assumed finalization under its own latest rules, and since 10905 in both directions. A statement records neither.
- **Fix:** The log decides. Up to ledger version 10 the books assume one entry of version 10, as 0.5.0 does. A log of version 11 gets one entry of version 11 for each direction.
- **Cost:** Not measured. In a log of version 10, 10905 remains for a departed peer.
- **Test:** `checks/finds/payrun/upgrade_rejects_statement_of_written_off_firm.py`, `log_of_version_10_assumes_the_finalization_of_one_direction`, `assumed_finalization_has_the_rules_of_the_log`.
