# `restore` omitted the backup's blocks, write-offs and codes

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** A restore beside an existing `contacts.json` reported success, and a blocked key saved an invoice.

**Cause:** `restore_backup` skipped each file that existed.

**Fix:** The contacts and the peers are merged, with the restrictions of both, and each value that is not taken is printed. A
refusal was rejected, because the documented repair of a damaged ledger keeps the other files.

**Test:** `restore_adds_the_decisions_and_the_key_of_a_newer_backup`, and the unit tests of `contacts::merge`. The tests of real
nodes fail with the program of 0.3.0.

**Cost:** A block or write-off that was lifted after the backup returns.
