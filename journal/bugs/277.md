# 277: A difference that exceeds its remainder is not held elsewhere

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300003).
- **Symptom:** A credit note for one invoice and a set-off leave 50 of another. An export shows the first as paid and the second
  as reduced by 130. Only 50 are held.
- **Cause:** The credit note explained the paid invoice in full, although it had taken the room of the other difference.
- **Fix:** The excess of a difference is deducted from the credit that may explain other invoices.
- **Test:** `holds_the_difference_that_credit_for_another_invoice_has_left_no_room_for`.
- **Cost:** If the file lacks the credit note's row, the whole paid invoice is held until the other difference is booked.
