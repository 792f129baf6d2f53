# 11426: One open debit stops all imports

- **Status:** fixed for a debit above the customer's credit. A debit whose sign is unclear still refuses the export.
- **Found by:** the list of known limits.
- **Symptom:** A refund or journal debit of one customer refused the complete export of all, and after 14 days nothing was set off.
- **Cause:** A statement has no field for a debit, and the import refused what the credit could not absorb.
- **Fix:** The excess is left out, with a warning. A balance that is too low sets off nothing that is not owed.
- **Cost:** The balance lacks that debit until it is an invoice.
- **Test:** Its scenario in crates/reconciliation/src/import/tests/scenarios.txt, and `review/tryton_grouped_lines` in checks/finds.
