# 397: `returned` restores no prepaid amount whose row was open before its e-invoice

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201473).
- **Symptom:** A row of 130 is open, an e-invoice is posted net of it, and the payment is returned. Only `returned` and `dismiss`
  are offered, and neither restores the 130. After an invoice by hand, an export holds owed debt even with `--release`.
- **Cause:** Traced only in part. The open row is not compared with the later deduction, so `returned` treats it as never booked.
  The invoice by hand is not linked to the original, so `compute_differences` finds an unexplained reduction. This is from reading
  the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `restores_a_returned_prepayment_whose_row_was_open_before_its_e_invoice`, expected to fail.
- **Cost:** None.
