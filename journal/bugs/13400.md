# 13400: Dials to stopped firms are most of a network's packets

- **Status:** fixed.
- **Found by:** [steady trade among 40,000 processes](../full-size-trade.md) at e935fa94, run by a model.
- **Symptom:** With 10 to 23% of the firms off, the network made 60,000 to 100,000 refused dials a second, against about 60,000 messages. They were 60% of its packets and took a fifth of all cores, so invoices between running firms waited for seconds whenever a group returned.
- **Cause:** Each trustline to an absent firm was dialed every second for five minutes, with a name lookup each time. That suits a partition, but a firm whose process starts dials all its partners anyway.
- **Fix:** Once every address of a partner has refused the connection, the delay is a quarter of the outage, up to 6 s. That applies only to a node that some partner has dialed directly since its start. A node that only dials, and any silent or cut-off partner, keep the old delays.
- **Gain:** 100 nodes on one machine, of which 15 were off for 120 s, made 4,795 refused dials in place of 20,961 (before [that cap](14001.md)), and were synced 1.1 s after the restart in place of 0.9 s.
- **Cost:** If that partner cannot dial this node, has lost its directory, or a firewall rejects both directions, the reconnection takes up to 9 s longer, or 24 s if its computer was also silent.
- **Test:** `only_a_peer_that_has_stopped_is_polled_rarely` and `port_counts_as_closed_only_if_every_address_refuses`.
