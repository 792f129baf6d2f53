# 397: `returned` restores no prepaid amount whose row was open before its e-invoice

- **Status:** fixed, if the file had a total.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201473).
- **Symptom:** A row of 130 is open, an e-invoice is posted net of it, and the payment is returned. Only `returned` and `dismiss`
  are offered, and neither restores the 130. After an invoice by hand, an export holds owed debt even with `--release`.
- **Cause:** The open row is not compared with the later deduction, so `returned` treats it as never booked.
  The invoice by hand is not linked to the original, so `compute_differences` finds an unexplained reduction.
- **Fix:** Each review compares the open credits that have a return with the deductions. Such a credit then needs `duplicate` or
  `dismiss` before `returned`, as it does if its row follows the import. Other open credits are left alone, because recording one
  makes that comparison, and the next statement may still prove what it is.
- **Test:** `restores_a_returned_prepayment_whose_row_was_open_before_its_e_invoice`, which failed before, and
  `restores_a_returned_deduction_whose_row_was_open_before_the_import`.
- **Cost:** One more decision in that case.
