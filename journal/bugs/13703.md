# 13703: A late commit keeps a credit from lowering what is clearable

- **Status:** open.
- **Found by:** the statement model, in seed 7005198, 1 of 20,000.
- **Symptom:** An unlocked restore of 100 commits late. A credit note of 100 finds only an announced invoice, and an invoice of 100 follows. Then 200 are clearable instead of 100, so the announced transfer can overpay the account.
- **Cause:** By the trace and the code, the late commit's provisional amount counts as a lift of that credit, which therefore pays no invoice ([12002](12002.md)). A cancel may then take both that amount and the invoice.
- **Not fixed:** Not attempted yet. The overpayment becomes credit.
- **Test:** `open_bug_13703_credit_under_a_late_commit_lowers_what_is_clearable` is expected to fail.
