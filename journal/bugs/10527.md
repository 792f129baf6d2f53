# 10527: A repeated export has another number or another vendor name

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The same rows came as export 2, and `Farm` became `Farm (vendor)`.
- **Cause:** A repeat that closed a stale trustline was a new export. The suffix followed the invoices of today.
- **Fix:** Such a repeat is a hidden record with the old number. The suffix follows the invoices that were booked when the export was first made.
- **Cost:** One more setting for each such repeat.
- **Test:** `repeat_keeps_its_number_if_it_closes_more_but_not_if_it_has_more_rows`, checks/finds/books/repeated_export_gets_new_number.py and repeated_quickbooks_export_renames_supplier.py.
