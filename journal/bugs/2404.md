# 2404: Any sufficient deduction counted as the credit notes that preceded an invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** a model, while it fixed [2402](2402.md).
- **Symptom:** Two credit notes of 100 were refused in separate imports, because their invoice of 500 was not posted. An export with 400 open
  then made all 400 clearable. So did an export that had deducted a payment of 300, and not the credit note. An invoice that was issued by hand
  was held for only one of the two.
- **Cause:** The notes of such credit notes did not add up, and each was compared with the whole deduction.
- **Fix:** They are held, unless their sum equals the deduction.
- **Test:** `holds_earlier_credit_notes_of_which_an_export_has_deducted_only_one`, `holds_an_earlier_credit_note_beside_a_larger_deduction` and
  `holds_all_refused_credit_notes_of_an_invoice_that_is_issued_without_a_file`. Real nodes of 1f908b0 show each symptom.
- **Cost:** If the deduction has both the credit note and a payment, the hold lasts until `--release`. An export that has deducted a payment
  of exactly the credit note's amount still hides it, as in [379](379.md).
- **Open:** A credit note precedes its invoice, and the export is net of a payment of exactly its amount. The credit note is not held, so credited
  debt is clearable. An export that is net of the credit note is the same file. Expected to fail:
  `holds_an_earlier_credit_note_beside_an_equal_deducted_payment`.
