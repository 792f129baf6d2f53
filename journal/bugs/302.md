# 302: An announcement's original amount was that of its first invoice

- **Status:** fixed.
- **Found by:** the independent test of the reports, by a model.
- **Symptom:** An announcement of 900 for three invoices had the `original_amount` 100. The page confirmed that amount, and the paid 800 was
  set off.
- **Cause:** `update_hold` set the column with the first share only.
- **Fix:** It adds every share. The books' version is raised, so existing books are rebuilt.
- **Test:** `original_amount_of_a_hold_sums_all_its_invoices`. The reproduction `announcement_original_amount` passes.
- **Cost:** One rebuild of the books at the upgrade.
