# 237: A later payment ended an import's hold

- **Status:** fixed for credits with a date. An undated one still counts, because the command that an import prints has none.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An export showed 400 of 1,000 as credited. A payment of 588 a week later ended that hold, and 412 was set off.
- **Cause:** Every credit that named the invoice lowered the hold.
- **Fix:** One that is dated and booked over 5 days after the hold does not, since [2143](2143.md) also a credit note of exactly its amount.
  Nor does a larger one that is dated after the hold.
- **Test:** `lowers_no_hold_by_a_payment_that_is_dated_long_after_the_import`.
- **Cost:** The hold of a cheque that clears over 5 days after the import needs `--release`.
