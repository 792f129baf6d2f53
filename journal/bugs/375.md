# A released hold returned on the next invoice

- **Status:** fixed. The fix of [345](345.md) had caused it.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The owner released the hold of an open credit. Once that invoice was set off, the credit held the next one.
- **Cause:** A release counted only for its invoice, and the credit forgot an invoice that was closed.
- **Fix:** The credit keeps that invoice in its list, and the released amount no longer counts toward what it must hold.
- **Test:** `repeat_issues_neither_a_queued_nor_a_released_hold_again`. It has its original row again, and also checks a set-off
  and a new invoice.
- **Cost:** A few lookups for each unheld invoice of an open credit; not measured.
