# 13917: After an upgrade from 0.5.0, Xero gets a set-off on last year's invoice

- **Status:** fixed, unless both years' invoices have set-offs.
- **Found by:** a tester, which is a model.
- **Symptom:** 0.5.0 has booked a set-off of `1 (2027)` on account as `1`. The connector applies it to last year's invoice, and then stops.
- **Cause:** Since [12811](12811.md), `find_rows` took that text literally.
- **Fix:** If only the invoice with the year has a set-off, a line without the year matches it first.
- **Cost:** One read of the set-offs of each account.
- **Test:** `checks/finds/payrun/upgrade_applies_set_off_to_last_years_invoice.py`. It needs release 0.5.0, so CI runs `test_allocates_an_overpayment_to_the_invoice_of_its_set_off`.
