# An applied payment explained an unapplied one

**Status:** fixed.

**Found by:** the independent test of the clients (a model).

**Symptom:** December's booked payment of 500 hid January's unapplied 500.

**Cause:** `remove_recorded_payments` took any equal payment within 45 days.

**Fix:** In a file with open amounts, the node's payment must be unapplied or have paid an invoice that the file shows as unpaid.
A receipt may be dated at most 10 days after its payment.

**Test:** `takes_no_applied_or_much_earlier_payment_for_an_unapplied_one`.

**Cost:** More holds for a program that dates receipts late.
