# 491: The credit note of an invoice that a verdict refuses lowered other debt

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below. It was a regression of the fixes of [482](482.md) and [484](484.md).
- **Found by:** a model that tested the fixes of 480 to 485 on real nodes.
- **Symptom:** A credit note of 300 without a reference cancels `INV-101`. After a complete export that omits both, the e-invoice was
  refused and the credit note was posted. The balance was 150 in place of 450. A day book did the same with a part of a factored invoice.
- **Cause:** The verdicts applied only to invoices.
- **Fix:** A credit note that names no invoice is `unclear` and held if it is an e-invoice that is dated before the latest row of an earlier
  complete export, or if a verdict refuses an invoice of its files with a higher total and no later date.
- **Test:** `holds_an_unnamed_credit_note_that_an_earlier_complete_export_has_omitted` and
  `holds_an_unnamed_credit_note_that_may_lower_an_assigned_invoice`. Both failed before the fix.
- **Cost:** A general rebate with these properties is held and issued by hand. One that follows a collected or assigned invoice in a command
  without that invoice is still posted, because nothing ties the two.
- **Open:** A credit note without a reference follows a collected or assigned invoice in a later command. It is posted and lowers other debt. Expected
  to fail: `posts_no_unnamed_credit_note_of_an_assigned_invoice_in_a_later_command`.
