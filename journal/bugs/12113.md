# 12113: After a change from `books`, a credit note with an old number is dropped

- **Status:** fixed.
- **Found by:** a tester, which is a model, at 3634e900.
- **Symptom:** It was "already recorded", and its amount was set off.
- **Cause:** A pending credit of the time of `books` counted as the same document by its number alone.
- **Fix:** One that is dated after the last export, or names another invoice, is booked.
- **Cost:** None.
- **Test:** `payrun/credit_note_number_of_books_period_stays_taken` in checks/finds.
