# 12414: After a killed export, a run pays the total of a part-paid invoice

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The run paid 1,000 for 600.
- **Cause:** Since [10528](10528.md), an export posted the total, and only its statement lowered that.
- **Fix:** An export posts the open amount. A correction then records the total, which raises no debt.
- **Cost:** One more entry for each new part-paid invoice. A peer of ledger version 10 gets no correction, so it keeps 10528.
- **Test:** `books/killed_export_lets_run_pay_the_total` in checks/finds, and crates/reconciliation/src/import/tests.
