# 5103: A complete export's open refund or journal debit was skipped

- **Status:** fixed.
- **Found by:** an independent test of the bookkeeping (a model).
- **Symptom:** An invoice of 1,000, a credit memo of -300 and the cheque of 300 that refunds it gave a balance of 700.
- **Cause:** Such types were in one class with quotes and orders, which change no debt.
- **Fix:** They are debits, which lower the statement's credit. A statement has no field for an excess, so the export is then refused.
  So it is if the file has no open amounts, if no sign proves the direction, if two debits are equal, or if a file with negative
  amounts has a positive payment, which may be a return. Posting the excess as an invoice
  was rejected: a journal entry often has no number by which the next export could state it.
- **Test:** `states_an_open_refund_beside_its_credit_note`, which failed before, and "An open debit that is no invoice" in `scenarios.txt`.
- **Cost:** One such row of a firm with a trustline stops the whole export until it is applied. Payables still skip these rows, which
  only lowers what is clearable.
