# A fee was added to a gross amount

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** `Gross 500, Fee -15, Net 485` was a transfer of 515. In camt, a charge was added although the payer had instructed
the booked amount.

**Cause:** Every amount was taken as net of its charge.

**Fix:** No charge is added if the column's name, a column of net amounts or the running balance shows that the amount includes
it, or if `InstdAmt` equals the booked amount. A camt detail that exceeds its entry by more than a charge can explain is open.

**Test:** `adds_no_charge_to_an_amount_that_includes_it`; the reproduction `fee_added_to_gross`.
Each named test fails on the commit before the fix.

**Cost:** None known. Without such evidence, `Amount` is still net of `Fee`.
