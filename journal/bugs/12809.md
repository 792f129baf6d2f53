# 12809: Tryton: a supplier's direct debit excludes the sales to it

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** They are never set off, and that partner's runs never pay them. Release 0.5.0 does not have it.
- **Cause:** `find_exclusion` reads `payment_direct_debit` on both sides.
- **Fix:** On a sale the flag counts only if its party lacks it, so that somebody has set it for that invoice. Ignoring it on all sales undid the fix that `review/tryton_direct_debit` checks.
- **Cost:** Removing a party's flag excludes its open sales that have the copy.
- **Test:** `checks/finds/payrun/tryton_supplier_direct_debit_excludes_sales.py`.
