# 13903: A run's transfer that is sent again counts twice

- **Status:** fixed if the file of the second attempt shows the first as failed, and open otherwise, as after a return.
- **Found by:** a tester, which is a model.
- **Symptom:** The next run pays 300 of a bill of 800.
- **Cause:** The note of [12803](12803.md) outlasts its debit, so the second attempt counts in full.
- **Fix:** A failed row that matches the note lets one booked row of its file be the announcement's money. A return does not identify its debit, so the owner must dismiss the second report. Undoing 12803 would pay too much after a real second debit, which is worse.
- **Cost:** Speed was not measured.
- **Test:** `checks/finds/payrun/resent_run_transfer_counts_twice.py`. Also `counts_the_second_attempt_of_a_failed_debit_once`. `checks/finds/payrun/returned_run_transfer_counts_twice.py` is expected to fail.
