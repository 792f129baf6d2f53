# 12808: With `bank`, a list without totals has its new invoices refused

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** Each invoice from the first bank day until yesterday is refused, although the customer has never paid. Release 0.5.0 does not have it.
- **Cause:** `plan_invoice`, since [12129](12129.md), asks for no sign of a payment.
- **Not fixed:** Posting the open amount, with a note that made later credits questions, was tried and undone. It deducted money twice in three ways ([13904](13904.md), [13905](13905.md), [13914](13914.md)). The refusal names its remedy: export the totals, or map the column to `total`.
- **Test:** `checks/finds/books/open_items_without_totals_are_refused.py` is expected to fail.
