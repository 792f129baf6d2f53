# 458: An unclear credit note had only the amount of its first line

- **Status:** partly fixed (see the cost).
- **Found by:** a model that saved the Sage fixture again with one line changed, for [457](457.md).
- **Symptom:** A credit note had lines of 20.00, 50.00 and 30.00, and one of them had the means of payment `Cash`. It was refused with
  20.00 in place of 100.00. That amount is what the node holds, so 80.00 of doubtful debt stayed free for set-offs.
- **Cause:** The merger of rows added a line only if it had the status of the first one.
- **Fix:** The lines of a credit note are added whatever their status.
- **Test:** `sums_all_lines_of_a_credit_note_of_which_one_is_unclear`. 9b7804b prints 20.00 on the command line. Real nodes held 20.00
  before the fix, and 100.00 after it.
- **Cost:** None. A row that may be either a repeat or a further line is still not added, nor is a line that differs in both its status
  and its dates or invoice. The credit note is refused then, and held with the other lines only.
  `sums_a_row_of_a_credit_note_that_may_be_a_further_line` shows that, and is expected to fail. Adding such a row would give each
  repeated credit note twice its amount in the comparison with the saved one, which was not tried.
