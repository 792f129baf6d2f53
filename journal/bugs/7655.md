# 7655: An old disk resumed a run whose file it had lost

- **Status:** fixed, unless no holder was connected when the file was stored.
- **Symptom:** The disk of an interrupted run equals an old disk of a finished one. The next run released its announcements and paid the bills again.
- **Cause:** One current holder, or without holders the suppliers' logs, counted as proof that there was no file. That holder may have missed the file, and the logs gain no entry after it.
- **Fix:** A run is resumed only if there are holders, all are current, and none can have been replaced for its absence. Otherwise its bills are left out until the owner cancels it. An entry in a supplier's log before the file is shown would close the rest, but release 0.4.0 has no entry without an effect.
- **Test:** `resumes_an_interrupted_run_only_after_all_holders_have_answered`. `old_disk_does_not_resume_a_run_whose_file_it_has_lost` resumed without holders, so it now has one that is gone after the rollback.
