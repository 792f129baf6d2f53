# 13908: A prepaid e-invoice is skipped although its prepayments are booked

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** With `bank`, the balance is 2,000 for a true 3,000.
- **Cause:** The fix of [12807](12807.md) assumed that each invoice without a row is paid.
- **Fix:** That assumption is deleted, so the row is refused as in [13907](13907.md).
- **Cost:** A final invoice is refused, and no longer skipped, if the payment of its deposit has no number.
- **Test:** `checks/finds/books/prepaid_invoice_is_skipped_but_payments_booked.py`. Also its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
