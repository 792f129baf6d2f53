# 350: A receipt that is typed by the printed command was booked again from its bank row

- **Status:** fixed.
- **Found by:** the sixth independent test of payments and imports, by a model.
- **Symptom:** A day book's receipt of 300 holds the oldest invoice, and the owner runs the printed command. The statement's row of
  300 names another invoice, and was booked too. The other order did the same.
- **Cause:** Different invoices counted as proof of different money, although the import had only guessed the typed one.
- **Fix:** A typed payment of an invoice that an import has ever held is compared with rows whatever they name. The row is open if it
  has the amount of such a payment, of consecutive ones of one day, or of a held receipt. A command that follows the booked row
  gets `possible_duplicate`. To print the receipt's date lost: an import splits a receipt over invoices and adds up those of one invoice.
  To mark the invoice as presumed, as in [370](370.md), lost because only a named invoice ends the hold.
  [354](354.md) extends this to the unapplied payments of an export.
- **Test:** `books_no_row_of_a_receipt_that_is_typed_for_the_invoices_which_an_import_has_guessed`,
  `asks_about_the_printed_payment_of_a_receipt_whose_row_has_paid_another_invoice`,
  `books_an_equal_row_beside_a_typed_payment_of_an_invoice_that_no_import_has_held`.
- **Cost:** A question if a payment of a held invoice has the amount of another invoice's row of the last 45 days. Such a comparison reads
  the trustline's holds once. Time was not measured.
