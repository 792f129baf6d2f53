# A row that moved no money was booked, and a customer number paid an invoice

**Status:** fixed.

**Found by:** files and journal (models).

**Symptom:** A row with the balance impact `Memo`, or `PENDING` inside HTML tags or colour codes, was booked. `Customer no. 2027
invoice INV-1050` paid the invoice 2027.

**Cause:** A column was ignored for a word of its name. Markup became a part of the keyword. `no.` counted as an invoice label
whatever preceded it.

**Fix:** The type and each unread cell are searched for statuses, without markup. An unknown column that mostly says debit or
credit must say so in each row. A credit that leaves the running balance unchanged is open. Digits after a party's label name no
invoice, and a text that names an invoice which the node lacks proves no instalment of another.

**Test:** `books_no_row_that_may_have_moved_no_money`, `takes_no_other_number_for_that_of_an_invoice`; the file cases `memo-row`
and `customer-number`.
Each named test fails on the commit before the fix.

**Cost:** Each authorization row needs a decision.
