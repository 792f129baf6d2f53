# 460: A value in a last column without a name was blamed on quotes

- **Status:** fixed.
- **Found by:** a model that saved the QuickBooks fixtures with their columns reversed, and a statement with a blank name for its signs.
- **Symptom:** The file stopped with "it has more values than the header's 4 columns; quote values", although the header had five cells.
- **Cause:** With commas, such a value may be the rest of an unquoted `1,240.00`. The message named only that cause.
- **Fix:** It names the column and its value, and both remedies. The file is still refused: if every row has an unquoted comma, its cells
  equal those of a file with such a column, and the amount would be read as 1.
- **Test:** Two cases of `names_the_cause_of_a_malformed_file`. 1f908b0 prints the old message for both kinds of file.
- **Cost:** None.
