# 12410: An announced and confirmed cheque counts again

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression of a fix.
- **Symptom:** 400.00 of the next bill were reported as paid.
- **Cause:** The fix of [10509](10509.md) allowed one day after the confirmation, and no charge.
- **Fix:** A debit may follow by five more days if it names no open invoice and no run. The file's stated charge is deducted.
- **Cost:** Not measured.
- **Test:** `skips_a_debit_only_if_an_announcement_has_its_money`, and checks/finds/books/confirmed_cheque_is_counted_again.py.
