# 10909: After a lost ledger, one absent partner keeps a connected loop's lift open for a week

- **Status:** open. It costs time.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A firm loses its ledger before it has forwarded a reservation. The edges before it stay open, though unlocked, until a partner outside the loop connects or a week has passed.
- **Cause:** The node cannot tell this from a run in which it forwarded the reservation to that partner, and a lying initiator sent Cancel one way and the secret the other. An abort then costs it the amount ([802](802.md)).
- **Not fixed:** Its holders could prove that nothing was forwarded only if each reservation waited for them, which adds a round trip and a sync at two holders to every hop. The upstream neighbour could name the next hop only if it knew it, which loop detection hides. Neither was built. [12007](12007.md) removes the case without a new loss.
- **Test:** `absent_partner_keeps_no_lift_open_after_a_lost_disk` and `checks/finds/lifts/absent_partner_keeps_a_lift_open_after_a_lost_ledger.py` are expected to fail.
