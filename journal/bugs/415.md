# One negative row made every debit a credit

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** In a file with unsigned amounts and the types `Debit` and `Credit`, a corrected fee of -5 caused a refund of 300 to
be booked as a payment.

**Cause:** Any negative amount proved that the file had signs, and the contradicting column was dropped.

**Fix:** Each row's label is compared with its sign. A positive debit is a debit if most debits have no sign, and otherwise an
open credit. Negative rows prove signs only if they outnumber such rows.

**Test:** `books_no_debit_because_another_row_is_negative`; the reproduction `debit_booked_after_negative_row`.
Each named test fails on the commit before the fix.

**Cost:** A positive row of the type `Debit` in a signed file needs a decision if it concerns a peer.
