# 10609: Xero's automatic reconciliation counts as a booked statement

- **Status:** open. It was found by reading, and not reproduced.
- **Found by:** a tester, which is a model.
- **Symptom:** While the bookkeeper is away, the posted day advances although an unmatched receipt waits.
- **Cause:** Any reconciled entry is evidence.
- **Not fixed:** The accounting API shows neither who has reconciled an entry nor the unreconciled statement lines. The owner's posting delay still bounds the day.
- **Test:** None, because the API's responses are the same in both cases.
