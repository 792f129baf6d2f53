# 267: A credit note shrinks an announcement without invoices

- **Status:** partly fixed. A payment that may be the announced money still ends the hold, because one transfer may include several
  announcements. Holding regardless was tried, and caused [298](298.md).
- **Found by:** the model test of payments and imports, written by a model (seeds: 201896).
- **Symptom:** An announcement of 400 without invoices holds the oldest invoice. A credit note of 200 lowers that invoice. Only
  200 stay held, although another invoice has 400 open.
- **Cause:** The ledger places an announcement once, and cuts it with its invoice.
- **Fix:** The creditor's node notes the missing part of an announcement without invoices as a doubtful credit
  (`import/announcements.rs`), whether a credit note or a payment has cut it. The hold ends with the announcement's confirmation or
  release, or with payments that [may be its money](298.md). An announcement that is cut
  over 45 days after it was saved, or that names its invoices, gets no such hold.
- **Test:** `holds_an_announcement_in_full_after_a_credit_note_on_its_presumed_invoice`,
  `holds_what_a_credit_note_cuts_of_an_announcement_until_that_ends`,
  `holds_an_announcement_that_a_credit_note_has_ended_until_its_money_arrives`.
  `holds_an_announcement_that_a_larger_recent_payment_has_cut` is expected to fail.
- **Cost:** The payer cannot release an announcement of which nothing is left. If its money never comes, the hold stays until
  an import with `--release` or a manual release. Each review reads the peer's holds.
