# 355: A larger transfer ended an announcement that it did not name

- **Status:** fixed.
- **Found by:** the model test of payments and imports, written by a model (seeds: 401846, 401932).
- **Symptom:** 200 of an invoice is announced. Another transfer of 600 for that invoice is open, and the owner records it. The
  announcement ended, so the 200 on its way could be set off.
- **Cause:** A payment took its transfer's announcement as a default whenever it was larger, also if only an invoice connected the two.
- **Fix:** A larger one takes it only if its text names it, or the amounts are within 10%.
- **Test:** `larger_transfer_ends_an_announcement_only_if_it_names_that`.
- **Cost:** If the payer has sent more than it announced and omitted the reference, the announcement stays until it is confirmed with
  `--duplicate` or released.
