# 351: An open row was recorded although its other format had matched the deduction

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 500389, 501773).
- **Symptom:** A deposit's row is open, and its invoice is then posted net of it. The same row in another format is `already_saved`. A
  typed payment then recorded the first row without a question, and the deposit counted twice.
- **Cause:** A row that is proven to be a payment was not compared with the open rows. It used up the deduction, so nothing later
  compared the first row with that.
- **Fix:** The open row that may be the same transfer is marked as its possible duplicate.
- **Test:** `records_no_open_row_whose_other_format_is_proven_to_be_the_deduction`.
- **Cost:** None. The row needed a decision before.
