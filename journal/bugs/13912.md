# 13912: One debit of a run in two formats counts twice

- **Status:** open.
- **Found by:** a tester, which is a model.
- **Symptom:** One file has only its value date, and the other only its booking date of the next day. The next run pays 300 of a bill of 800, until the owner dismisses the report.
- **Cause:** `is_same_debit` needs a common day ([12803](12803.md)).
- **Not fixed:** Nothing tells it from a second debit on the next day. Taking that for the first would pay too much, which is worse.
- **Test:** `checks/finds/payrun/run_debit_in_two_formats_counts_twice.py` is expected to fail.
