# 238: One payment explained a receipt in every file

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** Last week's payment of 500 was taken for this week's receipt too, and the paid 500 was set off. A transfer that
  Sage listed as two allocations was held although it was booked.
- **Cause:** A match was not remembered, and only equal amounts matched.
- **Fix:** A note records each match, also for a payment that follows the import. Consecutive parts of one day match their sum.
  Letting any payment absorb any receipt was rejected: that is 239 again.
- **Test:** `takes_a_payment_for_only_one_receipt`, `takes_the_parts_of_one_day_for_their_sum`.
- **Cost:** One entry for each matched receipt. See also [252](252.md).
