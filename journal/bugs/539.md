# 539: A small network on a busy host awaited nothing in its first 10 s

- **Status:** fixed for a batch. A backlog still has no waits in those seconds.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** On an overloaded host, six firms that had just started lifted a short loop in place of their ring: 50 or 67%.
- **Cause:** A new node cannot tell a small network from a large one, in whose backlog every push would be awaited and delay invoices.
- **Fix:** That rule ends once a batch has started and the network still counts as small.
- **Test:** `node_that_has_just_started_on_a_busy_host_awaits_a_push_after_a_batch_of_a_small_network`, which was written with the fix. Four attempts to show the miss in the simulator failed.
- **Cost:** None measured.
