# 276: Debt that an export has and the node lacks is not reported

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. The import reports it, and a marked refund of a payment (3205) or a credit note is booked after a decision. An unmarked
  one is open.
- **Found by:** an independent test of payments and imports, by a model.
- **Symptom:** An overpayment of 100 has lowered another invoice, and is refunded. The bank's debit is skipped. The export shows that
  invoice in full, and the import answers `already_saved`. The node's debt stays 100 too low.
- **Cause:** The comparison looked only for debt that the file lacks. A debit was compared only with payments.
- **Fix:** `compare/missing_credit.rs` warns of credit that the files lack, from 14 days after it was saved (284). The import cannot
  raise the debt, because an older export looks the same. A refund to a peer that has had a credit note is listed, and `returned`
  issues an invoice for it (`returns/refunds.rs`). Notes link that invoice to those which the named credit note has lowered, or else
  the latest credit of exactly that excess, so that exports hold it when those are paid.
- **Test:** `warns_of_debt_that_the_export_has_and_the_node_lacks`. `restores_the_debt_that_a_refunded_credit_note_has_lowered` failed
  before. `export_holds_the_debt_that_the_refund_of_a_credit_note_has_restored` tests the link.
- **Cost:** An export that shows more of an invoice as open than the node reads that customer's credits. Not measured. Each such refund
  is a question. If no credit fits, its invoice is linked to none, like one that is issued by hand. A debit without a word such as
  `Refund` is still skipped, because the firm's own payments look the same.
- **Open:** The debit that refunds a credit note has no word such as `Refund`. It is skipped, and the debt stays too low. The firm's own payments look
  the same. Expected to fail: `restores_a_refunded_credit_note_whose_debit_has_no_word_for_a_refund`.
