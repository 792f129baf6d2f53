# 354: A printed part of an unapplied payment was booked beside its row

- **Status:** fixed. It was what remained of [350](350.md).
- **Found by:** a model, while it fixed that bug.
- **Symptom:** An export with open amounts has an unapplied payment of 700, which holds 500 and 200 of two invoices. Its row names a
  third one and is booked. The owner then runs the printed command for 500, and nothing is asked.
- **Cause:** Only the receipts of a list of transactions are noted, so nothing connects 500 with the row of 700.
- **Fix:** An import notes the date and the amount of each unapplied payment that it holds. To ask about every smaller payment of a
  held invoice lost: it would stop most printed commands of a firm that imports statements.
- **Test:** `asks_about_a_printed_part_of_an_unapplied_payment_whose_row_has_paid_another_invoice`, which failed before.
- **Cost:** One more entry for each such payment.
