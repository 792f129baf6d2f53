# A payment of 5.00 made the confirmation of 500.00 a possible duplicate

**Status:** no bug. The change below was tried and undone, because it caused 338: the node cannot tell whether 5.00 is a part of the
announced money, so it asks.

**Found by:** the second independent test of the reports (a model).

**Symptom:** After an announcement of 500.00 and a typed payment of 5.00 without invoices, the confirmation got 409
`possible_duplicate`. Release 0.3.0 saved it.

**Cause:** Each payment that follows an announcement and names no other invoice counted as a possible part of it.

**Fix:** The question is warranted for 200 of 500: the payer may have paid in parts, and the confirmation would book 200 twice. It
is not for a small payment that nothing but its time ties to the announcement. Payments without invoices now raise it only if they
make the total exceed the announcement by more than 10%, the bound of all similar amounts. One that names an announced invoice
always does. Rows of statements use the same rule. Which invoice the payment has paid is no evidence, because the ledger chooses
that.

**Test:** `small_payment_without_invoices_may_be_a_part_of_an_announcement` asserts the question.

**Cost:** If such a small payment was a part after all, and the whole amount is then confirmed, it is booked twice, as in 0.3.0.
