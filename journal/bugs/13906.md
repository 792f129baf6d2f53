# 13906: With `bank`, an early payer that takes a cash discount keeps its window

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** 8,820 of 9,000 are paid 25 days early, and a credit note of 180 follows. The next invoice is set off.
- **Cause:** `reduce_item` counts only a payment that closes an invoice ([10516](10516.md)).
- **Not fixed:** Counting part payments closes the windows after a deposit, and a threshold would be a guess. A fix needs each invoice to store what was paid early.
- **Test:** `checks/finds/books/early_payer_with_discount_keeps_window.py` is expected to fail.
