# 257: A lowered hold got a new date

- **Status:** fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A part of a hold was booked after 20 days. Other money of day 22 then ended the rest, which was set off.
- **Cause:** The date was that of the replacing entry.
- **Fix:** The number of a replacing hold ends with the date of the import.
- **Test:** `keeps_the_date_of_a_hold_that_a_payment_has_lowered`.
- **Cost:** Holds that an earlier version has lowered keep the later date.
