# 354: A printed part of an unapplied payment is booked beside its row

- **Status:** open. It is what remains of [350](350.md).
- **Found by:** a model, while it fixed that bug.
- **Symptom:** An export with open amounts has an unapplied payment of 700, which holds 500 and 200 of two invoices. Its row names a
  third one and is booked. The owner then runs the printed command for 500, and nothing is asked.
- **Cause:** Only the receipts of a list of transactions are noted, so nothing connects 500 with the row of 700.
- **Fix:** To ask about every smaller payment of a held invoice would stop most printed commands of a firm that imports statements. A
  note for each unapplied payment of an export would do, and was not tried.
- **Test:** `asks_about_a_printed_part_of_an_unapplied_payment_whose_row_has_paid_another_invoice`, expected to fail.
- **Cost:** None.
