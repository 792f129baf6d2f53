# 299: A refusal kept a trustline out of clearing until the next saved document

- **Status:** fixed. It was a regression of [290](290.md).
- **Found by:** the seventh independent test of the core, by a model.
- **Symptom:** After a refused dispute or invoice, the trustline stays `hold_queued` with an empty outbox.
- **Cause:** The refusal made a review due, and the task that reviews woke only after a commit.
- **Fix:** Each submission whose result is not `saved` wakes it.
- **Test:** `returns_to_clearing_after_a_refusal_that_saves_nothing`.
- **Cost:** None.
