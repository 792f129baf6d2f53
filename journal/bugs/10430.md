# 10430: `confirm-payment --duplicate` makes a whole payment count as short

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** After the end of a dispute, no run paid its 300.00.
- **Cause:** An acknowledged payment that names no invoice counted as zero.
- **Fix:** It counts as far as the announced invoices are paid.
- **Cost:** Not measured.
- **Test:** `pays_only_what_nothing_else_pays`, and checks/finds/payrun/duplicate_confirmation_blocks_rest_of_bill.py.
