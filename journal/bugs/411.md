# A look-alike number is a second invoice in `POST /v1/invoices` and batches

**Status:** fixed

**Found by:** journal (a model)

**Symptom:** Those routes ignored only letter case, although the changelog promised more.

**Cause:** The full comparison needed the books.

**Fix:** As for row 105.

**Test:** node `answers::look_alike_number_is_a_repeat_or_a_conflict_on_every_route`. It failed before the fix.

**Cost:** As for row 105. A program that used `A-1` and `A1` for two invoices to one firm now gets `conflict`.
