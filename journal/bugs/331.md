# A transfer that paid a deduction and an unposted invoice was booked again

**Status:** fixed.

**Found by:** the independent test of the fixes of payments and imports, by a model.

**Symptom:** One transfer of 600 had paid an invoice of 200, which was never posted, and the deducted 400 of another. It was
booked against the open 600.

**Cause:** A row above the deduction was doubted only if it named several posted invoices.

**Fix:** Any payment for the invoice up to the day of its import is doubted while some of the deduction is unclaimed. The first fix
doubted one of the last 5 days only if its text had a further number.

**Test:** `asks_about_a_row_that_may_have_paid_the_deduction_and_an_unposted_invoice`, and the reproduction
`deduction_beside_paid_invoice_is_booked`.

**Cost:** A question for a payment of the open amount that an old export lacks.
