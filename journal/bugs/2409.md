# 2409: The hold of a skipped paid invoice expired, and took the next year's invoice

- **Status:** fixed. The second symptom was a regression of the fix of [281](281.md).
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** An invoice that exports had shown as paid on day 0 and day 50 was not held when it was issued by hand on day 50. An invoice without a date was held
  for a paid one of the year before with its number and another total.
- **Cause:** The hold counted 45 days from the note, which only the first skip writes. An invoice without a date matched every year.
- **Fix:** The notes do not expire. An invoice without a date is this year's, unless it has the skipped total.
- **Test:** `holds_a_skipped_paid_invoice_of_any_age_but_not_that_of_the_next_year`. The tester's script showed both before the fix.
- **Cost:** The index in memory has an item for each invoice that any import has skipped as closed. Its size was not measured.
