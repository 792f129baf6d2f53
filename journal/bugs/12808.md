# 12808: With `bank`, a list without totals has its new invoices refused

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Each invoice from the first bank day until yesterday is refused, although the customer has never paid. Release 0.5.0 does not have it.
- **Cause:** `plan_invoice`, since [12129](12129.md), asks for no sign of a payment.
- **Fix:** The invoice is posted at its open amount, with a note of the day. A bank credit up to that day is a question if it names the invoice, or names none and exceeds the other invoices. The row is refused only if booked money explains no invoice.
- **Cost:** One more entry for each such invoice. Speed was not measured.
- **Test:** Its scenarios in crates/reconciliation/src/import/tests/scenarios.txt, and `asks_about_a_credit_that_a_list_may_have_deducted`, and `checks/finds/books/open_items_without_totals_are_refused.py`.
