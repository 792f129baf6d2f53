# 663: A receipt that release 0.3.0 had held lost its hold after the upgrade

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed once its day book is imported again. Until then the hold is the difference of its
  invoice: that release noted no receipt.
- **Found by:** the independent test of the operator's tools (a model).
- **Symptom:** 0.3.0 held a receipt of 400, and the day book was imported again after the upgrade. Other money then paid the held invoice, and 2,300
  was set off of a true 1,900. A credit note of 100 lowered the hold to 300.
- **Cause:** The fix of bug 229 took the receipt as covered by the old hold, but noted no part for it, so nothing could move.
- **Fix:** A covered receipt gets its parts on the invoices that the old holds cover.
- **Test:** `moves_the_hold_of_an_earlier_release_when_other_credit_pays_its_invoice`, which failed before.
- **Cost:** One note for each part.
- **Open:** Release 0.3.0 has held a receipt, and its day book is not imported again after the upgrade. Other money that pays the held invoice ends
  the hold, so paid debt is clearable. That release noted no receipt. Expected to fail:
  `moves_the_hold_of_an_earlier_release_without_a_repeat_of_its_day_book`.
