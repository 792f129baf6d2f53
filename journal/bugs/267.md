# 267: A credit note shrinks an announcement without invoices

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open cases below.
- **Found by:** the model test of payments and imports, written by a model (seeds: 201896, 801377, 807524).
- **Symptom:** An announcement of 400 without invoices holds the oldest invoice. A credit note of 200 lowers that invoice. Only
  200 stay held, although another invoice has 400 open. A payment of another amount had the same effect.
- **Cause:** The ledger places an announcement once, and cuts it with its invoice. After the first fix, any larger recent payment, and one
  of exactly the missing part, still counted as the announced money.
- **Fix:** The creditor's node notes the missing part of an announcement without invoices as a doubtful credit
  (`import/announcements.rs`), whether a credit note or a payment has cut it. The hold ends with the announcement's confirmation or
  release, or with payments that [add up to it](298.md) or to [several announcements](2147.md), within 10%. Holding
  regardless of payments was tried, and caused 298. An announcement that is cut over 45 days after it was saved, or that names its
  invoices, gets no such hold.
- **Test:** `holds_an_announcement_in_full_after_a_credit_note_on_its_presumed_invoice`,
  `holds_what_a_credit_note_cuts_of_an_announcement_until_that_ends`,
  `holds_an_announcement_that_a_credit_note_has_ended_until_its_money_arrives`,
  `holds_an_announcement_that_a_larger_recent_payment_has_cut`, `holds_an_announcement_that_a_smaller_payment_has_cut`,
  `holds_an_announcement_unless_the_payment_that_cuts_it_has_about_its_amount`.
- **Cost:** The payer cannot release an announcement of which nothing is left. If its money never comes, or is part of a larger payment
  that does not confirm it, the hold stays until an import with `--release` or a manual release. Each review reads the peer's holds.
- **Open:** An announcement loses its hold if other recent payments add up to about its amount, if a credit cuts it after 45 days, or if a credit note
  or another payment cuts an invoice that it names (model seeds 902127 and 900481). The announced money is then clearable on other invoices. To hold it in the first case caused 298. No fix was tried
  for the other two. Expected to fail: `holds_an_announcement_beside_another_payment_of_about_its_amount`,
  `holds_an_announcement_that_a_credit_note_cuts_after_45_days`, `holds_the_excess_of_an_announcement_after_a_credit_note_on_its_named_invoice`,
  `holds_an_announcement_that_another_payment_cuts_on_its_named_invoice`.
