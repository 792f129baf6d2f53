# 10516: With `bank`, an early payer keeps its window

- **Status:** fixed in ledger version 11, except for [13906](13906.md).
- **Found by:** a tester, which is a model.
- **Symptom:** After 9,000 of 10,000 were paid 25 days early, the other 1,000 are set off.
- **Cause:** Only `apply_receivables` counts early decreases.
- **Fix:** With `bank`, the payment that closes an invoice counts as early like the decrease of a statement. Counting part payments too closed the windows after an ordinary deposit, which two scripts showed. The controls of three others had settled 500 of 1,200 early, so that invoice is now due when it is paid.
- **Cost:** With `bank`, a customer that settles over a fifth of its volume early is set off only if it attests its payment runs.
- **Test:** Its scenarios in crates/reconciliation/src/import/tests/scenarios.txt, and `checks/finds/books/early_payer_keeps_window_with_bank.py`.
