# 139: A number without its year was saved beside an equal queued invoice

- **Status:** fixed.
- **Found by:** the independent test of the core's fixes, by a model.
- **Symptom:** `417 (2027)` and an equal `417` were both saved if they were queued together. With the first one saved, the second was a repeat.
- **Cause:** Only the log was searched for a number with a year.
- **Fix:** The outbox is searched too.
- **Test:** `number_without_its_year_repeats_an_equal_queued_invoice`, which failed before, and
  `number_without_its_year_is_answered_as_a_repeat_of_a_queued_invoice`. The first fix answered that repeat as `new`.
- **Cost:** One lookup for each submission.
