# An open credit and an announcement held the same debt

- **Status:** fixed.
- **Found by:** the model test of payments and imports.
- **Symptom:** A credit of 200 held an invoice of 600. An announcement of 1,600 covered that invoice in full and 1,000 of one of
  1,200, so 200 was clearable although all was paid.
- **Cause:** The two holds overlapped. A credit that named the first invoice stayed there. Any other moves, but only with the next
  review.
- **Fix:** A credit first takes what no other hold covers of its own invoices and those of the announcement. An announcement or a dispute
  that overlaps a derived hold keeps the creditor's receivables out of set-offs until the review that moves the hold. See
  [overlapping holds](../overlapping-holds.md). A peer of release 0.3.0 cannot defer a bilateral set-off.
- **Test:** `holds_other_debt_for_an_open_credit_whose_invoice_an_announcement_covers`,
  `sets_off_nothing_between_an_overlapping_announcement_and_its_review`.
- **Cost:** The trustline leaves clearing for up to about a second after such an entry.
