# A new name was not announced after a start with an empty ledger

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** The peers kept the old name until another restart.

**Cause:** No side was open in the empty logs.

**Fix:** With an empty log, the node waits for the catch-up.

**Test:** `new_name_is_announced_after_a_start_with_an_empty_ledger`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** One look-up a second until all peers have connected.
