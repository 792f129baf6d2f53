# 151: A link with a round trip of 8 s keeps timing out

- **Status:** fixed in the core. The timeouts of dialing and of the handshake are separate.
- **Found by:** a lead from the fix of [146](146.md), and a simulation of it, by a model.
- **Symptom:** With a round trip of 8 or 10 s on one link of a ring, the link does not stay connected and the network does not fall silent. Its invoice can stay queued, against P1 and P5.
  With 4 to 7.2 s, the invoice is saved, the ring is cleared and the network falls silent.
- **Cause:** A peer that owes an acknowledgement is disconnected after 7 s without a byte, whatever the round trip.
- **Fix:** The timeout is two measured round trips if that is over 7 s. A new connection has no round trip yet, so one that has completed its
  handshake and ends without it doubles the next one's timeout, up to 60 s. A longer timeout for all peers would have slowed the detection of
  every failure.
- **Test:** `invoice_is_saved_on_a_link_with_a_round_trip_of_eight_seconds` was expected to fail, and passes.
- **Cost:** Such a link loses its first connection. A peer can claim a long round trip, and is then disconnected after 60 s instead of 7 s.
