# 12118: A run pays all instalments of a Tryton invoice on the first due date

- **Status:** open. The money is owed, and is paid too early.
- **Found by:** a tester, which is a model.
- **Symptom:** A run for the first of three due dates pays 3,000 instead of 1,000.
- **Cause:** As in [10712](10712.md), an invoice has one due date in the ledger.
- **Not fixed:** Nothing was built. A row for each instalment would match no bill in the customer's payables, so the later ones would be neither set off nor paid. A row with only the due part would make the balance too low.
- **Test:** `payrun/tryton_instalments_are_paid_at_once` is expected to fail.
