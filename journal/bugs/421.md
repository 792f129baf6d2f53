# A reused number matched an undated invoice

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** A new year's 1001 was taken for a paid 1001 without a date.

**Cause:** `identify_item` compared only issue dates.

**Fix:** The booking date stands in if the row is dated at least 90 days after it. Within that time, the rule of [420](420.md)
reports another total.

**Test:** `separates_a_reused_number_from_an_undated_invoice_by_its_booking_date`.

**Cost:** Not measured.
