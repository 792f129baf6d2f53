# An open credit and an announcement held the same debt

- **Status:** partly fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** A credit of 200 held an invoice of 600. An announcement of 1,600 covered that invoice in full and 1,000 of one of
  1,200, so 200 was clearable although all was paid.
- **Cause:** The two holds overlapped. A credit that named the first invoice stayed there. Any other moves, but only with the next
  review.
- **Fix:** A credit first takes what no other hold covers of its own invoices and those of the announcement. Open: an announcement
  that arrives after the credit overlaps it until the next review, for about a second. The peer's entry cannot wait for this node.
- **Test:** `holds_other_debt_for_an_open_credit_whose_invoice_an_announcement_covers`.
- **Cost:** None.
