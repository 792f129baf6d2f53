# 12134: A transfer that a later statement shows as failed keeps its bill out of runs

- **Status:** fixed if the report is still open, and the row has one date and differs only by its status.
- **Found by:** a tester, which is a model.
- **Symptom:** No run pays it.
- **Cause:** The import keeps only cancelled credits.
- **Fix:** The import dismisses that report, unless it has a booked debit of the same day and amount, which may be the second attempt. Otherwise the attention list names `approve`.
- **Cost:** Speed was not measured.
- **Test:** `ends_the_report_of_a_debit_that_has_failed`, and `checks/finds/payrun/rejected_own_transfer_keeps_bill_unpayable.py`.
