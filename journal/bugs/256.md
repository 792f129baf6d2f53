# 256: A part of a split receipt took another payment

- **Status:** fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** The bank had 1,000 and 500, and the day book 500 + 500 and a later 500. 1,000 was held.
- **Cause:** Single payments of other days were matched before the sums of the same day.
- **Fix:** The sums of the same day go first.
- **Test:** `prefers_the_sum_of_the_same_day_to_a_single_payment_of_another_day`.
- **Cost:** Not measured.
