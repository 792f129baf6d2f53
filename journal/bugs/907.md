# 907: A test helper compared two logs while one of them grew
- **Status:** fixed. It was an error of the tests.
- **Found by:** a run of the README's test command on 2 cores of a busy machine, at 602e5d2. It was that run's only failure, and the
  run took 24 minutes.
- **Symptom:** `backup_from_before_a_replacement_continues_a_log_that_was_fetched_again` read 606 entries at one end, and the same 606 and
  one more at the other.
- **Cause:** `wait_for_agreement` reads the two logs one after the other. A restored node restates its name after its catch-up, and
  that entry came between the two requests.
- **Fix:** The helper reads again until the lengths are equal. Any difference in the common entries still fails at once, and so does a
  list that ends before the agreed head. A second reader, a model, asked for that last check.
- **Test:** The same test.
- **Cost:** None.
