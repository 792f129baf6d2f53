# 12807: A fully prepaid final e-invoice becomes debt

- **Status:** fixed, except for a CSV row with the status `Refunded`, which still counts as paid, and for [13909](13909.md). With `typed`, a sale by card is posted until its payment is recorded ([13910](13910.md)).
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, it is posted at 1,000 and excluded, although nothing is owed. Release 0.5.0 has it only with `bank`.
- **Cause:** `has_booked_money` takes each paid row after the opening for new money.
- **Fix:** A prepaid e-invoice is posted if a credit that no invoice explains has its amount (`import::surplus`). It is skipped if there is no such money, and else refused. With `bank` it is posted before its statements, unless it names another invoice or has the total of one.
- **Cost:** With `typed`, a prepayment that is recorded after the import needs that import again. Speed was not measured.
- **Test:** Its scenarios in crates/reconciliation/src/import/tests/scenarios.txt, and `checks/finds/books/prepaid_final_invoice_becomes_debt.py`.
