# 12402: Invoices that were paid before the first import become debt

- **Status:** fixed.
- **Found by:** a tester, which is a model, as a regression against 3634e900.
- **Symptom:** The balance was 1,900 for 1,000.
- **Cause:** The history ended at the latest date of the first invoices.
- **Fix:** The first import always writes the opening note, with its attested day. A paid date takes precedence over the issue date. While no day is attested, a paid invoice between the first rows and the first import is refused.
- **Cost:** One entry for each typed account.
- **Test:** `books/paid_history_is_posted_after_open_items` in checks/finds, and crates/reconciliation/src/import/tests.
