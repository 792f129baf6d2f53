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

**Follow-up:** The second independent test found that `restore` failed beside a corrupt `transfers.sqlite`, and that it and a
repeated `clearing on` replaced a symbolic link to `config.toml`. A corrupt store is now renamed, a replacement follows the link,
and both commands change the switch in place where it fits. Tests: `restore_moves_corrupt_transfers_and_keeps_their_bytes`,
`symbolic_link_to_the_settings_stays`. A mounted `config.toml` is not tested, and other changes to one still fail. See also 638.
