# 10517: A queued credit note that is dated within the last export vanishes

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** It was neither saved nor refused, and its invoice was set off.
- **Cause:** Its pending credit had its issue date, which the ledger took as covered.
- **Fix:** A credit note of a covered day is pending from the first open day, like a payment.
- **Cost:** One that the last export has already counts twice until the next export.
- **Test:** checks/finds/books/queued_credit_note_vanishes.py.
