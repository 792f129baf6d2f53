# 10502: A void or disputed row is ignored once a payment without a number has closed its invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** 700 were set off although the customer owed nothing.
- **Cause:** `plan_known_invoice` looked only at what is open in the ledger, which gives such a payment to the oldest invoice.
- **Fix:** Only credits that name a void invoice, and credit notes, explain it. The rest becomes a pending credit, and a question once its day is posted. The part of a newly excluded invoice that other money has paid becomes a question.
- **Cost:** An import with such a row reads the account's payments once. Not measured.
- **Test:** `books/void_row_ignored_after_unnamed_payment` in checks/finds, and its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
