# 11110: One entry stops both nodes for a time that is quadratic in the named invoices

- **Status:** reduced. The entry still runs in one step.
- **Found by:** a tester, which is a model.
- **Symptom:** An export ends 3,500 pending credits that name 100 invoices each. The tester measured 46 s without an answer.
- **Cause:** Each name was inserted at a hash position of a sorted buffer, and it and its invoice each took their own reads of the store.
- **Fix:** `buffer_named_rows` merges the names once, and reads them and their invoices in sorted batches. The longest answer fell from 9.8 s to 4.1 s, in one run
  each on a busy machine. The rest is linear. Only a rule of the ledger that ends the credits over several entries can bound it.
- **Cost:** None is known. The rows and the quotas are the same.
- **Test:** `checks/finds/stress/posted_day_freezes_both_nodes.py`, and `day_that_ends_many_named_credits_reads_the_store_in_batches`.
