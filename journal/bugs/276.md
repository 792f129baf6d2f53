# 276: Debt that an export has and the node lacks is not reported

- **Status:** partly fixed. The import reports it, and since 3205 the refund of a payment is booked. That of a credit note is not.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** An overpayment of 100 has lowered another invoice, and is refunded. The bank's debit is skipped. The export shows
  that invoice in full, and the import answers `already_saved`. The node's debt stays 100 too low.
- **Cause:** The comparison looked only for debt that the file lacks.
- **Fix:** `compare/missing_credit.rs` warns of credit that the files lack, from 14 days after it was saved
  (284). The import cannot raise the debt, because an older export looks the same. No paid debt becomes
  clearable by this bug.
- **Test:** `warns_of_debt_that_the_export_has_and_the_node_lacks`. `restores_the_debt_that_a_refunded_credit_note_has_lowered` is
  expected to fail.
- **Cost:** An export that shows more of an invoice as open than the node now reads that customer's credits. Not measured.
