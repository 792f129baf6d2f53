# 2147: Several announcements that were paid in full held other invoices

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It was a regression of the second fix of [267](267.md).
- **Found by:** the tenth independent test of payments and imports, by a model.
- **Symptom:** 400 and 400 are announced without invoices, and recorded as 500 and 300. 800 of another invoice stay held. The same happens
  after one payment of 795 for 500 and 300, and beside a released announcement. An open credit of 800 for 500 and 300 held 1,600.
- **Cause:** A payment that exceeded an announcement counted only if it alone had exactly the sum of a run, which included released announcements.
- **Fix:** One payment, or all recent ones together, may have that sum within 10%, and released or confirmed announcements are left out.
  Open credits with the sum of all open announcements without invoices add no hold.
- **Test:** `holds_nothing_for_announcements_that_are_paid_in_another_division`, `open_credit_for_two_announcements_holds_no_further_invoice`.
- **Cost:** The more unconfirmed announcements a customer has within 45 days, the more amounts of other payments fit such a sum, and end the hold early.
- **Open:** Other payments add up to about the sum of several announcements without invoices. Their holds end, so the announced money is clearable.
  The announced money in another division has the same inputs. Expected to fail: `holds_two_announcements_beside_another_payment_of_about_their_sum`.
