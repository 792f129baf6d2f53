# 13401: Partners' dials keep a restarted hub from reconnecting

- **Status:** open. The fix shortened the reconnection from 110 to 70 s, and 136 reservations still broke P4. The hub with 10,000 trustlines needs 24 s in place of 50 s. Each figure is one run, on other machines.
- **Found by:** [a run with a hub of 19,000 trustlines](../full-size-trade.md) at e935fa94, by a model.
- **Symptom:** The hub was killed for 5 s, and needed 110 s to reconnect. 119 reservations at it broke P4's bound of 30 s. A hub with 10,000 trustlines needed 50 s.
- **Cause:** A congestion collapse. All partners dialed again a second after each failure, which saturated the hub's machine with 40,000 TCP segments a second. Their attempts timed out, and nearly all of the 150 to 250 connections a second were the hub's own dials.
- **Fix:** A partner that [has seen the port closed](13400.md) and then has an attempt time out waits about 16 s, because the hub dials it. Partners that only dial cannot leave that to the hub, and still retry after a second.
- **Left:** The hub connects 200 to 480 trustlines a second, and the first ones only 10 s after its start. Connecting the partners with an open reservation first would meet P4 at that rate; it is not built.
- **Cost:** That of 13400.
- **Test:** `only_a_peer_that_has_stopped_is_polled_rarely`. The collapse needs a network that limits the hub's packets, so no test on one machine shows it.
