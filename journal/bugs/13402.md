# 13402: A firm that joins a large backlog late starts batches everywhere

- **Status:** fixed in the simulator. acc6ab35 had caused it.
- **Found by:** a model, in a backlog of 40,000 processes on 100 machines: 90% after 43 and 45 s, against 34 s for 0.5.0, with 6 to 7 `batch` messages per trustline instead of none.
- **Cause:** A node of a slow host adopts its neighbours' level, and defers the pushes that this forces. That started a batch, which ends the backlog's rules at all nodes, so each later link started another. Switching that deferral off removed them all.
- **Fix:** In a backlog, such a node admits its deferred debt by itself.
- **Cost:** None found. With 5,000 simulated firms on shared hosts and three seeds, the messages per trustline until 90% are 28.4, 28.3 and 29.3. They were 33.1, 34.6 and 35.0, and at e935fa94 27.1, 29.2 and 29.3. A simulator with a machine for each firm does not show the bug.
- **Test:** `firms_that_join_a_huge_backlog_late_start_no_batch` counts 9,209 batch messages without the fix.
