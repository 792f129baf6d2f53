# `Ref 17` did not confirm announcement 17

**Status:** fixed.

**Found by:** the second independent test of payments and imports (a model).

**Symptom:** A row with the announced amount and the text `Ref 17` or `Payment 1` stayed open.

**Cause:** The fix of [317](317.md) rated a short number without its label.

**Fix:** A number counts after a label of a transfer, if its clause ends there or an invoice number follows. So `Payment 17 Jan`,
`Payment 1 of 3` and `Order ref 17` name none.

**Test:** `takes_a_short_number_for_a_reference_only_after_its_label`, which failed before, and
`transfers::announcements::labelled_short_number_names_its_announcement`.

**Cost:** Not measured.
