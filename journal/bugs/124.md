# A full outbox refuses the repeat of a saved invoice

**Status:** fixed

**Found by:** core (a model)

**Symptom:** The repeat got 503 `outbox_full`.

**Cause:** The size was checked before the log.

**Fix:** The log is checked first.

**Test:** simulation `answers::full_outbox_answers_the_repeat_of_a_saved_invoice`. It failed before the fix.

**Cost:** One more lookup for each document. A repeat needs no round trip.
