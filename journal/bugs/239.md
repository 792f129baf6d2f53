# 239: The hold of a receipt ended with its invoice, or was never placed

- **Status:** fixed for lists of transactions. An unapplied payment in a file with open amounts is held only by the imports that
  list it.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A receipt of 500 was held on an invoice that other money then paid, or preceded the first invoice. In both cases
  the 500 was set off.
- **Cause:** The hold belonged to an invoice, and the next day book no longer listed the receipt.
- **Fix:** Each part of a receipt is a [doubtful credit](../doubtful-credits.md) that holds what its first hold no longer covers.
- **Test:** `moves_the_hold_of_a_receipt_whose_invoice_other_money_pays`,
  `holds_a_later_invoice_for_a_receipt_unless_that_is_deducted`, `holds_a_receipt_once_that_an_export_shows_as_applied`.
- **Cost:** One more entry for each held receipt. A receipt that is booked with another amount, or that has paid an invoice from
  before the first import, stays held until `--release`.
