# 10413: Tryton's foreign credit note lowers the debt

- **Status:** fixed.
- **Found by:** a tester, which is a model.
- **Symptom:** A credit note in USD counted, although its invoice was refused.
- **Cause:** Its row had no currency.
- **Fix:** It has.
- **Cost:** Not measured.
- **Test:** `payrun/tryton_counts_foreign_credit_note`.
