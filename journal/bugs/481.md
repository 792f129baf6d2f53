# 481: A credit note that names a posted invoice in another form held nothing

- **Status:** fixed for a posted invoice. [490](490.md) has the other order.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** An invoice is saved as `101`, and its e-invoice and credit note say `INV-101`. The credit note was refused without a hold,
  so the credited debt was set off. The same happened for the cells `101`, `Invoice INV-101`, `INV-101, INV-102` and `N/A`.
- **Cause:** The whole reference was looked up as one number. A miss counted as an unposted invoice, for which nothing is held.
- **Fix:** A reference takes the saved number of the row that has it, so the first case is posted. A refused credit note is held if a number in
  its reference is a posted invoice, also with another prefix, or if the reference is a word such as `N/A`. A prefix alone proves too little to post it.
- **Test:** `credits_the_invoice_that_a_row_of_the_files_identifies` and `holds_a_credit_note_whose_reference_may_be_a_posted_invoice`.
  Both failed before the fix.
- **Cost:** One query for each trustline with such a credit note.
