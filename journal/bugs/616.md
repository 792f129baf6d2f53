# Partners lost a relay that moved or reopened

**Status:** Fixed.

**Found by:** The independent test of the network (by models).

**Symptom:** Their trustline never reconnected, or a partner had no address.

**Cause:** Each knew the other only behind the old address. The relay announced itself only on a new connection.

**Fix:** A partner keeps its relay's former addresses, and also dials peers behind one at the current one. It adds the address and
replaces none, so a neighbour cannot redirect dials. A relay announces each closure and reopening.

**Test:** `partners_of_a_relay_follow_its_new_address`, `relay_announces_that_it_has_closed_and_reopened`. The tests of real nodes
fail with the program of 0.3.0.

**Cost:** None.
