# 14001: A partner that is wrongly expected to dial is reconnected after up to 45 s

- **Status:** narrowed to 9 s, or 24 s if the partner's computer was also silent.
- **Found by:** a tester, which is a model, in the fix of [13400](13400.md).
- **Symptom:** After two minutes of refused dials, the trustline reconnected after 41 s in place of 1 s. Either this node had changed its address meanwhile, or a port forwarder had been down while both nodes ran.
- **Cause:** A closed port looks the same for a stopped process and a stopped forwarder, and the delay grew to 30 s with a jitter of half that.
- **Fix:** The delay for a closed port ends at 6 s, and that after a further timeout is 16 s. Outages of over half an hour have the delays that they had before 13400.
- **Cost:** About 48 dials in four minutes in place of 20, by the formula. Before 13400 there were 240.
- **Test:** `only_a_peer_that_has_stopped_is_polled_rarely`.
