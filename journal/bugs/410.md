# The wrong amount of an invoice was posted

**Status:** fixed; a cumulative invoice that refers to no earlier one cannot be told from another.

**Found by:** files, journal (all models).

**Symptom:** Equal gross lines counted once. A direct debit in the terms, the process code for paid, a note `200` and a cumulative
invoice were ignored.

**Cause:** `get_amount_scope` knew only net lines, and `add_document` read only the notes of the header.

**Fix:** A row is a line if its quantity times its price plus its tax is its amount. Two rows whose prices could each make up the
amount are `unclear`. The other evidence stops the row with its cause.

**Test:** `adds_or_refuses_equal_lines_that_include_tax`, `refuses_an_e_invoice_whose_text_says_that_it_is_collected_or_paid`,
`refuses_an_e_invoice_with_the_process_code_for_paid`, `refuses_a_cumulative_invoice_that_deducts_no_earlier_one`,
`refuses_a_row_whose_note_is_only_an_amount`. All failed before the fix. Expected to fail:
`posts_no_cumulative_invoice_in_full_that_refers_to_no_earlier_one`.

**Cost:** More rows need a decision; none of the fixtures does.
