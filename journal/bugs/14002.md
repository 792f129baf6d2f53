# 14002: Deleting the books during a catch-up gives one HTTP 500

- **Status:** open. No answer is wrong, and the next request rebuilds them.
- **Found by:** a tester (a model), on real nodes of 60c57ffd and e935fa94.
- **Cause:** By the code, `run_on_writer` checks the files only before its task, and a failed `open_snapshot` is not retried.
- **Test:** None.
