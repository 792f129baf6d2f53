# 410: The wrong amount of an invoice was posted

- **Status:** fixed. A construction invoice that an earlier release has posted counts once its file is imported again.
  See also [448](448.md), [453](453.md) and the open [452](452.md).
- **Found by:** files, journal (all models).
- **Symptom:** Equal gross lines counted once. A direct debit in the terms, the process code for paid, a note `200` and a
  cumulative invoice were ignored.
- **Cause:** `get_amount_scope` knew only net lines, and `add_document` read only the notes of the header. The node forgot an
  invoice's type.
- **Fix:** A row is a line if its quantity times its price plus its tax is its amount. Two rows whose prices could each make
  up the amount are `unclear`. The other evidence stops the row with its cause. An import notes each construction invoice in
  the log, and stops one that may include another or be included in it. Comparing it with every earlier invoice would need no
  note, but would question the first one of nearly every customer.
- **Test:** `adds_or_refuses_equal_lines_that_include_tax`,
  `refuses_an_e_invoice_whose_text_says_that_it_is_collected_or_paid`, `refuses_an_e_invoice_with_the_process_code_for_paid`,
  `refuses_a_cumulative_invoice_that_deducts_no_earlier_one`, `refuses_a_row_whose_note_is_only_an_amount` and
  `posts_no_cumulative_invoice_in_full_that_refers_to_no_earlier_one` failed before.
  `posts_a_construction_invoice_that_deducts_the_earlier_one_or_is_smaller`.
- **Cost:** One note for each construction invoice, which earlier versions ignore. A firm whose partial invoices have only
  their own work needs `--columns kind=`.
