# A disclaimer made every credit pending

**Status:** fixed.

**Found by:** files (a model).

**Symptom:** Below the title `Vorgemerkte Umsätze sind in dieser Liste nicht enthalten`, each credit was `unmatched`.

**Cause:** Any title with a pending word was a heading.

**Fix:** A title with a phrase of exclusion is none, unless it speaks of the balance. A bare negation is not enough, because `noch
nicht gebucht` is a real heading. The opposite mistake is fixed too: a heading with a date, or above another title, now counts.

**Test:** `tells_a_heading_of_pending_rows_from_a_disclaimer`; the file case `pending-disclaimer`.
Each named test fails on the commit before the fix.

**Cost:** None known.
