# 3206: `returned` restores nothing for a credit that is a part of a recorded batch

- **Status:** fixed.
- **Found by:** a model, while it fixed 3201.
- **Symptom:** One file has a batch of 800, which is recorded, and another its parts, which are declared duplicates. The return of
  a part closes its debit without an invoice.
- **Cause:** `returned` ignored the parts of a credit that another transfer records.
- **Fix:** It follows them to the payments of that transfer.
- **Test:** `return_of_a_part_of_a_recorded_batch_restores_its_debt`, which failed before.
- **Cost:** None.
