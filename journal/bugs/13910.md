# 13910: With `typed`, an invoice paid by direct debit is skipped, and its credit is recorded

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The balance is 600 for a true 1,000.
- **Cause:** The fix of [12807](12807.md) skipped each collected invoice without a recorded payment.
- **Fix:** That part is undone, so it is posted like any other paid invoice.
- **Cost:** A sale by card is excluded debt until its payment is recorded.
- **Test:** `checks/finds/books/collected_invoice_is_skipped_but_payment_recorded.py`. Also its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
