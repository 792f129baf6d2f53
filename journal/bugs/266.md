# 266: A receipt and an announcement with invoices hold the same debt

- **Status:** open.
- **Found by:** the model test of payments and imports, written by a model (seeds: 200997, 201623, 201788).
- **Symptom:** A day book's receipt is held on an invoice that an announcement of other money names, in either order. The holds
  overlap, and as much of another invoice stays clearable.
- **Cause:** `hold_missing_credit` in `books/src/import/compare/receipts.rs` ignores other holds, and `list_required_amounts` in
  `doubtful_credits.rs` counts the overlapping hold as cover. This is from reading the code; no fix has confirmed it.
- **Fix:** Not tried.
- **Test:** `holds_a_receipt_beside_an_earlier_announcement_with_invoices`,
  `holds_a_receipt_beside_a_later_announcement_with_invoices`, expected to fail.
- **Cost:** None.
