# 448: A construction invoice deducted only a part of the earlier ones

- **Status:** fixed.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** After invoices of 400 and 900, a final invoice of 1,500 deducted only the paid 400. 1,600 was set off, and
  1,100 was owed. An earlier partial invoice (326) was ignored, and an invoice beside an export was refused with a false
  reason.
- **Cause:** Any prepaid amount counted as the deduction of all earlier invoices, and only the types 875 to 877 were noted.
- **Fix:** The note has the prepaid amount, which must reach the sum of the payable amounts that the invoice may include. The
  types 326 and 386 are noted too, and so is an invoice
  that `--columns kind=` has accepted. An export in the same import decides what is open.
- **Test:** `posts_no_construction_invoice_that_deducts_only_a_part_of_the_earlier_ones`,
  `posts_no_construction_invoice_in_full_after_an_advance_invoice`,
  `takes_the_open_amounts_of_construction_invoices_from_an_export_beside_them`.
  `compares_a_construction_invoice_with_one_that_the_option_has_accepted`.
  `posts_only_one_of_two_construction_invoices_of_one_day` restores the case that the test of 410 had lost.
- **Cost:** One note for each partial or prepayment invoice. A second project for one customer asks more often. The note's
  fields changed, but no release had it.
