# 2148: An older export posted a paid invoice for credit on a held invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** seed 902203 of the [model test](../payment-model.md), written by a model.
- **Symptom:** A payment of 470 names nothing, and lies on an invoice of 1,000. An export shows that invoice as paid, and its remainder of 530
  is held. An older export then shows it as open, and an unknown invoice of 400 as paid. That was posted, and was clearable although nothing was owed.
- **Cause:** The import moved the credit to the new invoice, and so took the first one to be unpaid by that much. The hold of the later export
  covers only the remainder, so nothing held what the credit had closed.
- **Fix:** A new row that would be posted with such credit is `unclear` if the files lack credit on an invoice of which an earlier import holds more
  than they explain. Holds for receipts do not count, and `--release` posts the row.
- **Test:** `posts_no_paid_invoice_of_an_older_export_for_credit_on_a_held_invoice`, whose history failed before, and
  `refuses_a_new_invoice_whose_credit_lies_on_one_that_an_earlier_import_holds`.
- **Cost:** Such a row needs `--release` if its file is the latest export, as the held invoice does.
- **Open:** The later export shows other money of the credit's amount on that invoice, so it holds nothing. The older one then posts the paid
  invoice, which is clearable until the next export. No fix was tried. Expected to fail:
  `posts_no_paid_invoice_of_an_older_export_for_credit_that_a_later_one_has_matched`.
