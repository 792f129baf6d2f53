# A later payment was taken for an undated typed one

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** 500 of 1,000 was typed and 500 set off. The second instalment, 29 days later, was `already_saved`.
- **Cause:** A paid invoice proved the same money, even if a set-off had paid it, and even if the row followed the typing by 45
  days.
- **Fix:** The row must be at most 5 days later, and set-offs must not have paid as much as the row. The same holds between rows
  of two formats.
- **Test:** `skips_a_row_for_a_paid_invoice_only_if_it_is_recent_and_no_set_off_has_paid_that`.
- **Cost:** A question in those cases.
