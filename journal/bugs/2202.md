# 2202: Steady invoices kept a review due

- **Status:** fixed. It was a regression of [291](291.md).
- **Found by:** the seventh independent test of the core, by a model.
- **Symptom:** With 20,000 open invoices and 9 new ones a second, nothing is set off after one credit note while they come.
- **Cause:** Each invoice voided the running review.
- **Fix:** Invoices do that only until the first review has finished, because the later ones enter with their holds. So two reviews
  suffice. A steady stream of credits still keeps a review due.
- **Test:** `finishes_the_second_review_beside_steady_invoices`.
- **Cost:** None.
