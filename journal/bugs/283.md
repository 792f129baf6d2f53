# 283: One old credit without an invoice refuses later invoices

- **Status:** fixed. It was a regression of the fix for 393.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** A credit note of 20 without an invoice has lowered one that is paid since. Each later invoice that is partly paid at
  its first import is `unclear`, for good. Without totals every new invoice is, once an export shows a payment that the node lacks.
- **Cause:** `find_placements` in `books/src/import/compare/attribution.rs` counted each such credit of 90 days, also where nothing
  contradicts its invoice, and took other money as a reason to doubt a row without a total.
- **Fix:** A misplaced credit ends up on an open invoice, unapplied, or beside a set-off, unless other money of exactly its amount
  has replaced it. So where the files agree with its invoices, or omit ones that credits alone have closed, only a reduction of
  exactly its amount is doubtful. A row without a total is doubtful only if the credit lies on a void invoice, or as in 2101.
- **Not chosen:** Posting the invoice without that part of its reduction, and holding it. The balance would then be too high in the
  ordinary case, and the hold would be a question too.
- **Test:** `posts_a_partly_paid_invoice_beside_credit_on_an_invoice_that_the_export_confirms`,
  `posts_an_invoice_without_a_total_beside_credit_on_an_invoice_that_other_money_has_paid`,
  `posts_a_partly_paid_invoice_once_the_other_money_beside_a_credit_is_recorded`.
- **Cost:** A row is posted net of such credit if other money hides it exactly, or if the row has no total. Once that money is recorded,
  the debt is too low by the credit, as before the fix for 393, and 276 warns. No paid debt becomes clearable.
