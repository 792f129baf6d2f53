# `duplicate_node` and `restored` were missing or false

**Status:** Fixed.

**Found by:** The independent test of the operator's tools, the independent test of the network, and the independent test of the
reports (by models).

**Symptom:** The original listed no copy that had dialed it. A delayed handshake of an ended run was listed. `restored` needed a
trustline.

**Cause:** Every item belonged to a trustline, and a challenge did not check that its candidate still ran.

**Fix:** Both items can stand without a trustline. A handshake of an earlier run first waits 2 s for the end of its stream.

**Test:** `original_lists_a_copy_that_has_dialed_it`, `restore_is_listed_without_a_trustline`,
`delayed_handshake_of_an_earlier_run_is_no_duplicate`. The tests of real nodes fail with the program of 0.3.0.

**Cost:** Without a trustline, such an item has a null `trustline_id`.
