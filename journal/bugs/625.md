# `restore` accepted a damaged backup

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** One inverted bit gave the two ends different balances for good.

**Cause:** Only SQLite's structure was checked.

**Fix:** A backup ends with a checksum. One of an earlier release has each log replayed against its hashes, balance and terms. All
files are parsed before the first is written.

**Test:** `restore_refuses_a_backup_with_an_inverted_bit`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** In a backup of an earlier release, damage to the outbox, open items, transfers or contacts can still pass.
