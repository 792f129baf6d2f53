# 11424: An interrupted run stays incomplete after a credit note or a restore

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Its bills stay announced.
- **Cause:** Its disk equals an old disk of a finished run ([7655](7655.md)), so the node may neither release nor shorten it.
- **Fix:** None. The attention list names the run and `cancel-payment`.
- **Cost:** Not measured.
- **Test:** `interrupted_run_gets_no_file_for_a_bill_that_is_paid_or_excluded_since` shows the cancellation.
