# 11103: A bank row keeps only the first 100 invoices that it names

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A run paid the other 20 again, and the supplier booked their money to older invoices.
- **Cause:** `split_transaction` truncated the list to the limit of one document.
- **Fix:** `split_row` gives each 100 open invoices a document. A skipped credit keeps all of its numbers, not 64.
- **Cost:** A listed row of that size takes one decision for each document.
- **Test:** `counts_each_of_many_named_invoices`, and checks/finds/stress/bank_row_names_only_100_invoices.py.
