# 266: A receipt and an announcement with invoices hold the same debt

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200997, 201623, 201788).
- **Symptom:** A day book's receipt is held on an invoice that an announcement of other money names, in either order. The holds
  overlap, and as much of another invoice stays clearable.
- **Cause:** The hold of a difference counted as the receipt's cover in full, although the ledger cuts overlapping holds to their invoice.
- **Fix:** It covers only what the holds of other money leave of the invoice (`import/overlaps.rs`), and the receipt holds the rest of another
  one. That includes disputes and this firm's other holds. An announcement of the receipt's amount from the 5 days before it, or a
  hold of this firm with that amount, is taken for the same money. See [overlapping holds](../overlapping-holds.md).
- **Test:** `holds_a_receipt_beside_an_earlier_announcement_with_invoices`, `holds_a_receipt_beside_a_later_announcement_with_invoices`,
  `holds_a_receipt_beside_a_hold_of_other_money`, `holds_an_announced_receipt_once`.
- **Cost:** The same money is held twice until it is recorded, if the amounts differ or the announcement has another date.
