# 10540: A change to `books` before a cut-off shows a loop as paid twice

- **Status:** fixed in [ledger version 11](../ledger-version-11.md). A trustline with a peer of 0.5.0 keeps the old rule.
- **Found by:** a tester, which is a model.
- **Symptom:** The amount goes on account, and the invoice stays open.
- **Cause:** `apply_lift` paid no invoice that had become unconfirmed.
- **Fix:** It pays those last.
- **Cost:** Not measured.
- **Test:** `checks/finds/books/change_to_books_shows_false_paid_twice.py`, `set_off_pays_an_invoice_that_a_change_of_the_source_has_made_unconfirmed`.
