# The old token downloaded the new key

**Status:** Fixed.

**Found by:** The independent test of the operator's tools (by models).

**Symptom:** For 3 s after `replace-key`, an unfinished request was served.

**Cause:** The old tokens were valid until the restart.

**Fix:** They are refused from the replacement on, also within a body. A backup waits for a replacement in progress, and then
fails.

**Test:** `replaced_token_finishes_no_request`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** None.
