# 538: A returning firm revived a lease, and the old plan was lifted without its debts

- **Status:** fixed, together with [542](542.md).
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** A firm was cut off for 95 s across the end of trade. After its return the network cleared 76 to 87%.
- **Cause:** It had missed the release of the lease, and its heartbeat started that lease again at all firms. The lease was then old enough to count as steady trade, in which no lift waits, while that firm's debts stayed deferred.
- **Fix:** A node whose lifts are waiting when it adopts a lease from before its last batch waits for the next batch. That ends at the latest with its idle check, 400 s after its last document, so a false lease gains nothing new.
- **Test:** `lifts_wait_for_the_lease_of_a_firm_that_was_cut_off_at_the_end_of_trade`, which failed before.
- **Cost:** Those lifts start up to 300 s later, or with the next periodic batch if trade resumes. In the independent test of the fix, lifts after one cut of 60 s started
  after 129 s instead of 4 s, and 56 of 10,000 simulated workloads were cleared over 25 s later.
