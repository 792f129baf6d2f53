# 12128: With payables, a credit note without an invoice leaves its amount unpaid

- **Status:** open. Runs pay too little, never too much.
- **Found by:** a tester, which is a model.
- **Symptom:** The ledger lowers the older bill, and the customer's books the newer one. Runs pay 1,100 of 1,400.
- **Cause:** `apply_payables` bounds each invoice by its own row.
- **Fix:** None. An excess of one row cannot free another: the same list results if the customer has not booked the credit note, and has paid that amount of the newer bill. Freeing it would then pay twice. Name the invoice in the credit note, or apply it to the same bill in the books.
- **Cost:** Not measured.
- **Test:** `checks/finds/payrun/unnamed_credit_note_leaves_bills_unpaid.py` is expected to fail.
