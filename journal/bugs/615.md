# A directory that had lost only `identity.key` was stranded

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** `--lost-key` needed the lost file, and `init` ran the ledger under an unrelated key.

**Cause:** Nothing compared the key with the ledger.

**Fix:** The hash of a log's first entry shows whose ledger it is. The node refuses another key, `--lost-key` accepts exactly the
owner's, and `init` makes no key beside a firm's data.

**Test:** `directory_without_its_key_gets_a_new_one_and_never_runs_under_another`. The tests of real nodes fail with the program
of 0.3.0.

**Cost:** None.
