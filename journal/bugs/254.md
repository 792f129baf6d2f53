# 254: A second credit note with the same reference held too little

- **Status:** fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A credit note `Returns` of 100 followed one of 150. It was refused, and held nothing.
- **Cause:** The saved one was subtracted although the dates differed.
- **Fix:** With another date it holds its whole amount, until it is saved with that date after its number.
- **Test:** `holds_all_of_a_second_credit_note_with_the_same_reference`.
- **Cost:** A credit note whose date is corrected holds its amount until `--release`.
