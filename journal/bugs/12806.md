# 12806: A credit note that has closed two new invoices is skipped

- **Status:** fixed if all reduced rows of the list add up to its credit notes.
- **Found by:** a tester, which is a model.
- **Symptom:** With `typed`, they are posted, and the balance is 1,300 instead of 1,000. Release 0.5.0 does not have it.
- **Cause:** `take_matching_amount` needs one reduction of the same amount.
- **Fix:** The credit notes then name those invoices. Booking them without numbers, the first attempt, gave the right balance, but the attested day asked to record the same money again. A sum of only some rows may be a coincidence with a refunded credit note ([12401](12401.md)), so their caps still ask.
- **Cost:** One entry for each further invoice.
- **Test:** Its scenarios in crates/reconciliation/src/import/tests/scenarios.txt, and `checks/finds/books/credit_note_for_two_new_invoices_raises_the_debt.py`.
