# 13911: With `bank`, a credit note makes a punctual customer an early payer

- **Status:** fixed in ledger version 11.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice is paid, credited and issued again. No later invoice is set off.
- **Cause:** The fix of [10516](10516.md) counted credit that settles a new invoice as an early payment.
- **Fix:** Only the entry of a payment counts.
- **Cost:** Money that is booked before its invoice does not count as early.
- **Test:** `checks/finds/books/reissued_invoice_counts_as_early_payment.py`. Also its scenario in crates/reconciliation/src/import/tests/scenarios.txt.
