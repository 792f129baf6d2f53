# 151: A link with a round trip of 8 s keeps timing out

- **Status:** fixed for direct links with a round trip below 10 s.
- **Found by:** a lead from the fix of [146](146.md), and a simulation of it, by a model.
- **Symptom:** With a round trip of 8 or 10 s on one link of a ring, the link does not stay connected and the network does not fall silent. Its invoice can stay queued, against P1 and P5.
  With 4 to 7.2 s, the invoice is saved, the ring is cleared and the network falls silent.
- **Cause:** A peer that owes an acknowledgement is disconnected after 7 s without a byte, whatever the round trip.
- **Fix:** The timeout is two measured round trips if that is over 7 s. A new connection has no round trip yet, so one that has completed its
  handshake and ends without it doubles the next one's timeout, up to 60 s. A longer timeout for all peers would have slowed the detection of
  every failure.
- **Real links:** A connect had 3 s, and an acceptance or a listener's handshake 10 s for up to three round trips. A dialing node now has 10 s for
  each round trip, and a listener adds two measured ones for a key with a trustline, so a stranger gains nothing. A longer connect timeout for all
  would have delayed each report of an unreachable peer, and each change of its address. So a few connects that have timed out continue in the background, and
  mark their address as slow if they succeed. A healed network does that too, so a slow address still gets a fresh connect every 3 s.
- **Test:** `invoice_is_saved_on_a_link_with_a_round_trip_of_eight_seconds` was expected to fail, and passes.
  `invitation_and_invoice_pass_a_link_with_a_round_trip_of_eight_seconds` failed before. Its proxy cannot delay a TCP handshake, and the kernel had no `netem`, so
  the connect has only a unit test with a mock.
- **Cost:** Such a link loses its first connection. A peer can claim a long round trip, and is then disconnected after 60 s instead of 7 s.
