# 151: A link with a round trip of 8 s keeps timing out

- **Status:** open.
- **Found by:** a lead from the fix of [146](146.md), and a simulation of it, by a model.
- **Symptom:** With a round trip of 8 or 10 s on one link of a ring, the link does not stay connected and the network does not fall silent. Its invoice can stay queued, against P1 and P5.
  With 4 to 7.2 s, the invoice is saved, the ring is cleared and the network falls silent.
- **Cause:** A peer that owes an acknowledgement is disconnected after 7 s without a byte, whatever the round trip.
- **Fix:** None was tried. A new connection has no measured round trip, so the timeout would have to grow for every peer, or with each failed connection. The times of lifts assume the 7 s.
- **Test:** `invoice_is_saved_on_a_link_with_a_round_trip_of_eight_seconds` is expected to fail.
- **Cost:** None.
