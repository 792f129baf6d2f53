# 454: A credit note without a number stopped its whole file

- **Status:** fixed.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** A day book with such a row ended with `column "number": it is empty`. Neither the credit nor the file's other
  differences were held, so that debt could be set off.
- **Cause:** The reader required a number of every document.
- **Fix:** The row is `unclear` and its amount is held. It gets a number from its amount, its date and its ordinal among equal
  rows. With an empty number, the comparison would have taken all such rows for one document.
- **Test:** `holds_each_credit_note_without_a_number_once_and_posts_the_rest_of_its_file`.
- **Cost:** The owner issues it under that number, or imports with `--release`. The row stays `unclear` in later imports. Equal
  ones of one day in two files count as one.
