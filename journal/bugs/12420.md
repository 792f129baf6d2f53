# 12420: Another vendor's row counts for a peer

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** 300 of a paid bill were set off.
- **Cause:** Any suffix in parentheses was removed from a name in payables.
- **Fix:** Only `(vendor)` and `(supplier)` are.
- **Cost:** Another `vendor_suffix` needs an account code.
- **Test:** `books/other_vendor_keeps_paid_bill_open` in checks/finds, and crates/reconciliation/src/import/tests.
