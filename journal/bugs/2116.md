# 2116: An import after a restore deducts a payment that the lost log has

- **Status:** fixed.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seed 809992).
- **Symptom:** A deposit of 300 is recorded, and an older backup is restored while the peer is away. An import queues the invoice of 1,200 as 900. After
  the catch-up, the debt is 600.
- **Cause:** The comparison looks for credit in the stored log, and the review after the catch-up only holds differences.
- **Fix:** Between a restore and the catch-up, a new invoice that is reduced or paid, or that has an open amount but no total, is refused with `catching_up`.
  Its open amount is noted as before. An ordinary restart loses no confirmed entry, and refuses nothing.
- **Test:** `counts_a_prepayment_once_that_a_restored_log_lacks` and `counts_a_prepayment_once_that_a_restored_log_lacks_without_totals`, which failed before.
  An independent test by a model found that the first fix still skipped a paid row: `refuses_a_paid_invoice_until_a_restored_log_has_its_payment`.
- **Cost:** Those rows need a second import. The rollback of a whole data directory is not recognized (805).
