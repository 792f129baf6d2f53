# 2120: A credit note and payments without invoices held owed debt

- **Status:** fixed.
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** A credit note of 100 and payments of 1,200 and 400 name no invoice. The export applies them to three invoices and agrees
  with the node's balance of 2,200, but 1,100 is held. The fix of [282](282.md) extended this to exports that omit the paid invoice.
- **Cause:** The sum of payments and credit notes was compared with the differences of the paid invoices, and with those of the partly
  paid ones, but not with both together.
- **Fix:** `explain_credited_invoices` also tries that sum. It must be exact, as the others.
- **Test:** `holds_nothing_if_payments_and_a_credit_note_add_up_to_paid_and_partly_paid_invoices`.
  `holds_a_further_payment_beside_payments_and_a_credit_note_without_invoices` guards unequal sums.
- **Cost:** As with the other sums, further money of exactly the credit that the accounting program lacks is taken for that credit.
