# 12801: A payment without a number posts an invoice that was paid before the first bank day

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance is 500 instead of 0. With unequal amounts, each list refuses that invoice. Release 0.5.0 does not have it.
- **Cause:** `has_booked_money` counts each payment without a number, although it has paid another invoice.
- **Fix:** `import::surplus` deducts what the rows show as paid of the other invoices, and each credit posts one invoice.
- **Cost:** It reads each invoice of the account once, if a row needs that evidence. Reductions that the log lacks can hide a surplus ([13907](13907.md)).
- **Test:** Its scenarios in crates/reconciliation/src/import/tests/scenarios.txt, and `checks/finds/books/unnamed_payment_posts_paid_history.py`.
