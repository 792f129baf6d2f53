# 12106: A credit note that names two invoices pays a third

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The cancelled 1,000.00 stayed clearable, and the due invoice was closed.
- **Cause:** A document names one invoice, so `book_credit_note` dropped all names.
- **Fix:** Each further invoice takes a document of its own, and they add up to the credit note.
- **Cost:** Not measured.
- **Test:** A scenario of `import/tests/scenarios.txt`, and checks/finds/payrun/credit_note_for_two_invoices_pays_a_third.py.
