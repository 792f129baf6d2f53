# 7701: A skipped bank credit is forgotten before its invoice arrives

- **Status:** fixed.
- **Symptom:** Another payer's credit names INV-2001, which is posted a day later. The invoice is then clearable, although it is paid.
- **Cause:** Only the credits that release 0.4.0 had stored awaited their invoices.
- **Fix:** Each import keeps the numbers of its skipped credits in the settings, and so in the recovery record. The question has the number that a second
  import would give the row, so the two never add up. With `books` it is a pending credit, which the export of its day ends.
- **Test:** `asks_about_a_skipped_credit_before_the_invoice_that_it_names`, and `asks_about_a_skipped_credit_once_its_invoice_arrives_after_a_restart` on processes.
- **Cost:** Up to 5,000 settings of about 200 bytes. An import that drops recent ones says so.
