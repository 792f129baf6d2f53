# 482: A later export posted an invoice that was refused as collected, assigned or paid

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open cases below.
- **Found by:** a model that tested imports on real nodes.
- **Symptom:** An e-invoice of 1,000 with a direct debit is refused. The next export has no column for the means of payment, and posted
  it. 1,000 was set off. The same happened for a factored, card-paid or fully prepaid e-invoice, and after a CSV row with a direct debit or a payee.
  A credit note that an export had shown as void was posted by its e-invoice.
- **Cause:** No note was written for an e-invoice or a credit note, and that of an unclear CSV row stopped only an e-invoice.
- **Fix:** `verdicts.rs` notes these causes before the rows are merged. Each stops a later row whose file cannot show that cause.
  A file that can show it decides by itself, so the options that the messages name still work. Other refusals of an e-invoice are not noted,
  because an export's open amount resolves them. A column named just `Payee` was read as the French flag `payée`, and is now the payee unless it has flags.
- **Test:** `posts_no_row_whose_e_invoice_is_collected_assigned_or_paid`, `posts_no_row_that_an_earlier_column_has_given_to_a_bank_or_a_factor`
  and `posts_no_credit_note_that_an_earlier_file_has_shown_as_void`, which failed before. `posts_a_refused_e_invoice_with_the_option_that_its_message_names`
  and `posts_the_row_of_an_e_invoice_that_only_lacks_its_open_amount` have the inputs that must pass.
- **Cost:** One entry for each 8 such documents. Earlier releases ignore the new causes. A remark in a CSV row still stops only its e-invoice.
  The note does not match a number with another prefix.
- **Open:** An invoice was refused for a remark in its CSV row, or its e-invoice has the number with another prefix. A later export without that
  evidence posts it, so collected or assigned debt is clearable. No fix was tried. Expected to fail:
  `posts_no_row_whose_remark_in_an_earlier_export_has_shown_a_direct_debit`, `posts_no_row_whose_assigned_e_invoice_has_another_prefix`.
