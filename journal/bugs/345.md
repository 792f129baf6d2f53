# An open credit held less than its amount

- **Status:** fixed.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** A credit without numbers held nothing unless its amount was an exact sum, two such credits presumed the same
  invoices, and "1001 to 1005" held only two. The paid debt was set off.
- **Cause:** The node held only invoices that it could identify, although the money has paid some debt in any case.
- **Fix:** One allocation gives each credit its named invoices, and then other invoices up to its amount. No hold is released in a
  review that issues one, so a credit that moves to another invoice is never unheld.
- **Test:** `holds_the_whole_amount_of_each_open_credit`, `holds_what_an_announcement_leaves_for_a_credit_that_does_not_name_it`,
  `sets_off_no_later_invoice_that_an_uncovered_credit_may_have_paid`,
  `holds_all_invoices_for_a_credit_in_another_currency_that_names_none`. Seven tests asserted the smaller holds, and now assert
  the full ones.
- **Cost:** More debt is held until the decision: also for a possible duplicate, and for the payment of an invoice that is not
  posted yet.
