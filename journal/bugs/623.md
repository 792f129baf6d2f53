# The cause of an absence was wrong

**Status:** Fixed.

**Found by:** The independent test of the operator's tools, and the journal (by models).

**Symptom:** A listener said `no_address` for a refused key or 0.1.0. After a peer's downgrade the cause stayed `connecting`. A
blocked key's refused entry was a violation.

**Cause:** Only dials set causes, and catching up sent entries that the peer could not decode.

**Fix:** The listener records both causes. Neither end sends such an entry, and the cause is `incompatible`. A blocked key has no
violation.

**Test:** `listener_reports_that_a_peer_has_not_approved_its_key`,
`peer_that_returns_to_an_earlier_release_gets_no_entry_that_it_cannot_decode`. The cause for 0.1.0 is checked only by the
reproduction `listener_omits_absence_cause`, which needs that release. `blocked_key_has_no_violation` covers the last part.
The tests of real nodes
fail with the program of 0.3.0.

**Cost:** None.
