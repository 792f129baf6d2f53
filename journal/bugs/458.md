# 458: An unclear credit note had only the amount of its first line

- **Status:** fixed.
- **Found by:** a model that saved the Sage fixture again with one line changed, for [457](457.md).
- **Symptom:** A credit note had lines of 20.00, 50.00 and 30.00, and one of them had the means of payment `Cash`. It was refused with
  20.00 in place of 100.00. That amount is what the node holds, so 80.00 of doubtful debt stayed free for set-offs. The same happened to
  a row that may be a repeat or a further line, and to a line that differs in both its status and its date.
- **Cause:** The merger of rows added a line only if it was proven, and had the status of the first one.
- **Fix:** The lines of a credit note are added whatever their status. An unclear credit note has the most that its rows may add up to:
  each row that may be a further line counts if it raises the credit, and of two rows that each have the whole amount, the higher counts.
- **Test:** `sums_all_lines_of_a_credit_note_of_which_one_is_unclear` and `sums_a_row_of_a_credit_note_that_may_be_a_further_line`, which
  failed before, and `gives_an_unclear_credit_note_the_most_that_its_rows_may_add_up_to`.
- **Cost:** If the row was a repeat, its amount stays held after the credit note is saved, until a corrected file is imported with `--release`.
