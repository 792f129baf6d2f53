# 7655: An old disk resumed a run whose file it had lost

- **Status:** fixed.
- **Symptom:** The disk of an interrupted run equals an old disk of a finished one. The next run released its announcements and paid the bills again.
- **Cause:** The node tried to prove that the run never had a file. A first fix asked all holders, but none may have been connected when the file was stored.
- **Fix:** No proof is needed, because no run releases a saved announcement. An interrupted run gets the file of its saved announcements under its own id, and the next run names it and leaves out its bills. That is the state after a crash just behind the last write, and also the state that the rollback had lost.
- **Not built:** An entry in a supplier's log before the file is shown. It adds a round trip on which the file depends, a resumed run needs every supplier online, and the entry is lost with that supplier's disk.
- **Cost:** After a crash, the owner fetches the file with a second command. A client that repeats its `request_id` gets the run at once.
- **Test:** `undetected_rollback_to_the_middle_of_a_run_pays_no_bill_again` paid 150 twice before the fix. `finishes_an_interrupted_run_once_its_suppliers_have_answered` replaces the test of resuming.
