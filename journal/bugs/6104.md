# 6104: An announcement of several invoices that preceded the first statement bounded only one

- **Status:** fixed in ledger version 8.
- **Found by:** the model of statements, seed 300003494.
- **Symptom:** After the first export, another of its invoices was clearable while the transfer was on its way.
- **Cause:** A typed account divides an announcement among its invoices, and the first statement kept those shares.
- **Fix:** From then on it counts in full against each, like a later announcement.
- **Test:** `announcement_before_the_first_statement_counts_against_each_of_its_invoices`.
- **Cost:** None.
