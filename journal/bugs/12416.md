# 12416: A written-off rest holds what the customer has paid

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** 990 were kept out of set-offs, and the row stayed held after the dismissal.
- **Cause:** `Written off` and `Credited` counted as a void total, and no decision was read.
- **Fix:** A credit note that names such an invoice explains it. A decided hold is not reported again.
- **Cost:** Without such a credit note, the row is still a question.
- **Test:** `books/written_off_rest_holds_the_paid_amount` in checks/finds, and crates/reconciliation/src/import/tests.
