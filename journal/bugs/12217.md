# 12217: After `restore`, that day's set-offs are in no daily summary

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** No summary said that a bill of 1,000.00 needed no payment.
- **Cause:** The node summarized the backup's logs at its start, and stored that progress with a later stamp than the record's.
- **Fix:** That of [12218](12218.md).
- **Cost:** See there.
- **Test:** `checks/finds/operator/restore_skips_set_off_in_daily_summary.py`.
