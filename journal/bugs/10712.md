# 10712: A run pays all instalments of a FatturaPA invoice on the first due date

- **Status:** open. The money is owed, and is paid too early.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** A run for the first of three due dates pays 3,660 instead of 1,220.
- **Cause:** An invoice has one due date in the ledger, and the import gives it the earliest.
- **Not fixed:** Three designs were considered, and none was built. One invoice for each instalment breaks the identity by number: a list that shows the invoice as paid would hold only the first, and the others would be set off. The last due date opens the window for instalments that a transfer has paid. A refusal stops a common kind of invoice. A fix needs a schedule in the ledger's invoice.
- **Test:** `outside/fatturapa_instalments` in checks/finds is expected to fail.
