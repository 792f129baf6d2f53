# The first holds of an open credit and a receipt overlapped

- **Status:** fixed.
- **Found by:** the fifth independent test of payments and imports, by a model.
- **Symptom:** A credit of 500 and a receipt of 200 waited for an invoice. Both held the first one, of 600, and all of the next
  one was set off.
- **Cause:** Each of them was offered the invoice's whole amount.
- **Fix:** The credits get what the receipts leave, and wait for the next invoice with their rest.
- **Test:** `holds_new_invoices_for_both_an_open_credit_and_a_receipt`.
- **Cost:** None known.
