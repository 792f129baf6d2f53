# 2301: A payment of a month later ended the hold of a receipt

- **Status:** fixed.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** A cheque of 500 was held. The statement had the next month's 500, and nothing was held any more.
- **Cause:** The 45 days that suit a payment without a date also applied to a value date.
- **Fix:** A value date is at most 10 days from the receipt, and the nearest pair wins. See [receipt-matching.md](../receipt-matching.md).
  An equal payment that is typed without a date within 45 days still records the receipt, as the printed command must.
- **Test:** `keeps_a_receipt_held_beside_an_equal_payment_of_a_month_later`, `gives_a_payment_to_the_nearest_receipt`.
- **Cost:** A cheque that is banked over 10 days after its receipt stays held until the question of 2305 is answered. A later
  test found that only an import of the old day book asked it. Each import for that customer now does, as a warning if no row is held
  (`asks_about_a_late_cheque_in_the_next_import`).
