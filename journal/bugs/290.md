# 290: A refused invoice used up the hold of an open credit

- **Status:** fixed. It was a regression since commit 36c208b.
- **Found by:** the sixth independent test of the core, by a model.
- **Symptom:** A deposit of 500 is open. An invoice is refused as over the limit, and the next one is set off without a hold.
- **Cause:** The first invoice took the uncovered amount at its submission. A refusal changes no entry, so no review followed.
- **Fix:** The refusal of a derived hold requires a review, for which set-offs wait. Until then the hold itself has deferred them.
  See [overlapping holds](../overlapping-holds.md).
- **Test:** `holds_the_invoice_that_follows_a_refused_one`.
- **Cost:** The trustline leaves clearing for up to about a second.
