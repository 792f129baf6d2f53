# 10512: A credit for several customers is listed only up to the invoices that it names

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** 500.00 of 1,500.00 were listed nowhere, and were set off.
- **Cause:** `split_transaction` capped each share and kept no rest.
- **Fix:** Each share includes what no named invoice explains.
- **Cost:** Each of those firms can read that rest, and has it kept out of set-offs until the decision.
- **Test:** `lists_and_records_each_cent_of_a_row_once`, and checks/finds/books/shared_credit_excess_listed_nowhere.py.
