# 10424: A run ignores a payment whose text has an earlier run's reference

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** The run paid that invoice again.
- **Cause:** As [10509](10509.md), and `list_pending_payments` subtracted an ended announcement from the report.
- **Fix:** The same, and only an open announcement is subtracted.
- **Cost:** Not measured.
- **Test:** `skips_a_debit_only_if_an_announcement_has_its_money`, and checks/finds/payrun/run_ignores_payment_that_quotes_ended_reference.py.
