# 298: An announcement that several payments recorded held other invoices

- **Status:** fixed. It was a regression of [267](267.md).
- **Found by:** the seventh independent test of payments and imports, by a model.
- **Symptom:** 800 are announced without invoices, and recorded as 500 and 300. 800 of another invoice stay held.
- **Cause:** Only one payment of exactly the announced amount counted as its money.
- **Fix:** So do the later payments that are dated at most 5 days before it, once they add up to about its
  amount ([267](267.md)), and a later one of its amount with any date. A payment that confirms another announcement counts with its excess.
- **Test:** `holds_nothing_for_announcements_that_other_payments_record`.
- **Cost:** Other money that fits this rule ends the hold early, which is an open case of [267](267.md).
