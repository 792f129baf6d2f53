# 443: The files of German banks stopped on their dates

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** `28.12.26` below `Buchungstag` needed `--date-order`.
- **Cause:** A two-digit year proves no order, because it may come first.
- **Fix:** A date with dots in a German bank's date column is day-first, unless an option or another cell says otherwise.
  Other separators and column names still need proof.
- **Test:** `reads_a_dotted_date_in_a_german_column_day_first` failed before.
- **Cost:** Not measured.
