# 12809: Tryton: a supplier's direct debit excludes the sales to it

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** They are never set off, and that partner's runs never pay them. Release 0.5.0 does not have it.
- **Cause:** `find_exclusion` reads `payment_direct_debit` on both sides.
- **Fix:** The flag counts only on bills, and mandates only on sales.
- **Cost:** None.
- **Test:** `checks/finds/payrun/tryton_supplier_direct_debit_excludes_sales.py`.
