# 11006: After a rolling restart of an idle network, new small loops wait

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** In 3 of 7 runs, at most 4% is cancelled after 307 s.
- **Cause:** Returning links started batches with a hold, and so an idle batch. `Period` did not carry that, so firms that returned later held small amounts, and the others excluded those links as stalled.
- **Fix:** Returning links start no hold ([11002](11002.md)). `Period` says whether the sender has one, and for how long it takes the network for idle.
- **Cost:** Up to five bytes for each link that comes up.
- **Test:** `firms_that_restart_after_an_idle_batch_make_no_small_loop_wait` failed in 5 of 8 runs. Half of them have one firm that keeps invoicing, which still causes idle batches.
  `checks/finds/clearing/restarts_after_idle_batch_hold_small_loops.py` passed with three seeds, after 31 to 114 s.
