# 237: A later payment ended an import's hold

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. Open for credits without a date, as the command that an import prints has none, and for those within 5 days of the import.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** An export showed 400 of 1,000 as credited. A payment of 588 a week later ended that hold, and 412 was set off.
- **Cause:** Every credit that named the invoice lowered the hold.
- **Fix:** One that is dated and booked over 5 days after the hold does not, since [2143](2143.md) also a credit note of exactly its amount.
  Nor does a larger one that is dated after the hold.
- **Test:** `lowers_no_hold_by_a_payment_that_is_dated_long_after_the_import`.
- **Cost:** The hold of a cheque that clears over 5 days after the import needs `--release`.
- **Open:** A payment of at most the held amount has no date, or is dated within 5 days of the import, but is other money. It lowers the import's
  hold, so paid debt is clearable. The payment of the held money has the same inputs. Expected to fail:
  `keeps_a_hold_beside_a_later_smaller_payment_without_a_date`, `keeps_a_hold_beside_a_smaller_payment_that_is_dated_within_five_days`.
