# 3214: The page cannot post a statement whose rows are all skipped

- **Status:** fixed.
- **Found by:** an independent test of 182bec2 by a model.
- **Symptom:** The preview of a statement with only another payer's credit has no button. The credit is not stored, so its later
  invoice is not held.
- **Cause:** The page offered a post only for new or unmatched rows.
- **Fix:** It offers **Remember skipped rows**.
- **Test:** "posts a statement whose rows are all skipped, so that a later invoice is held" in the tests of the page.
- **Cost:** None.
