# 2306: The earlier amount of a corrected receipt stayed held after `--release`

- **Status:** fixed, for files with transaction numbers.
- **Found by:** the sixth independent test of payments and imports, by a model, as a suspicion.
- **Symptom:** A receipt of 500 was corrected to 400. 900 stayed held after the day book was imported with `--release`.
- **Cause:** `--release` ended only the receipts that the file listed, and the amount is part of a receipt's id.
- **Fix:** It also ends a receipt whose transaction the file lists only with another amount. Without transaction numbers, the file cannot
  be told from one of another period; a file that lists the held invoice ends that hold.
- **Test:** `releases_the_earlier_amount_of_a_corrected_receipt`.
- **Cost:** None.
