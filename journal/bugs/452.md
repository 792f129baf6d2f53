# 452: A reissued construction invoice stops

- **Status:** open. It is a regression of the fix of 410, which stays because that bug set off money that was not owed.
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** A construction invoice that replaces a fully credited one is `unclear`, and needs `--columns kind=`.
- **Cause:** The note of the earlier invoice stays, and has only the hash of its number, by which its credit notes cannot be
  looked up.
- **Fix:** None tried.
- **Test:** Expected to fail: `posts_a_construction_invoice_that_replaces_a_credited_one`.
- **Cost:** None.
