# A second format of an open row booked deducted money

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** A row was open, and an import then deducted its money. The same row in another format was booked.
- **Cause:** The new row joined the open transfer, and neither was then compared with the deduction.
- **Fix:** A transfer that gains a row is compared with the deductions.
- **Test:** `books_no_open_row_that_another_format_repeats_after_the_import_that_has_deducted_it`.
- **Cost:** The question that a repeat of the first file asks too.
