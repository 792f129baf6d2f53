# 732: A journal lacked an invoice after the follower had slept over midnight

- **Status:** fixed.
- **Found by:** an independent test of the operator's tools on real processes, by a model.
- **Symptom:** The sequencer appended an invoice while the follower was suspended, and stopped. The follower's journal of that day had neither it nor a warning.
- **Cause:** An outage was dated when the node noticed it, which was after the period. Until then the connection counted as synced.
- **Fix:** The heartbeat rounds record when a connection last had input, and an outage that is noticed over three minutes later starts then. A node that
  resumes after three minutes closes its connections before it answers a request. [701](701.md) then refuses the journal.
- **Test:** `journal_of_the_day_on_which_a_follower_was_suspended_waits_for_the_sequencer`, which failed before. It steps the wall clock, so only a run
  on real nodes outside the tests has had the three minutes of pause.
- **Cost:** Two nodes on one host that is suspended connect again. A step of the wall clock just before an outage dates that outage too early.
