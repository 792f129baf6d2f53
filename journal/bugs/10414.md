# 10414: Each run deducts one unapplied credit again

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** Five runs pay 2,000.00 of 2,400.00.
- **Cause:** The credit passed the rests that paid announcements still held. The rule of version 11 for announcements counted both too.
- **Fix:** Rests of announcements whose fifth day is posted absorb the credit, in the planner and in `sum_paid_parts`.
- **Cost:** Not measured.
- **Test:** `account_caps_a_run_whatever_its_money_names`, `checks/finds/payrun/run_deducts_one_credit_every_week.py`.
