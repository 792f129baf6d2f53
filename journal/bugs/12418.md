# 12418: The upgrade undoes a released exclusion

- **Status:** open.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** An invoice with the status `Direct debit` or `Factored` is excluded once more, with a message.
- **Cause:** 0.5.0 saved these statuses and `Disputed` as one cause, so its log does not show which one the owner has released.
- **Fix:** None. Counting the old cause for all three would set off an invoice that was released as disputed and factored later ([10507](10507.md), [10537](10537.md)), which is worse.
- **Cost:** The owner releases such an invoice once more.
- **Test:** `books/upgrade_undoes_released_exclusion` in checks/finds.
