# 10601: Tryton's invoice of another party is set off

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** An invoice whose line was delegated, or has an alternative payee, was set off with the invoice's party.
- **Cause:** The statement gave every open line to `invoice.party`.
- **Fix:** Such an invoice has the exclusion `assigned`. A set-off that precedes the change is booked on the line's party.
- **Cost:** Not measured.
- **Test:** `review/tryton_other_payee`, `test_follows_a_second_bank_account_`.
