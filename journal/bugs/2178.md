# 2178: A refund is skipped if the peer has used its invoice's number too

- **Status:** fixed.
- **Found by:** the ninth independent test of payments and imports, by a model.
- **Symptom:** Both firms have issued an INV-101. The debit `Refund INV-101` is taken for this firm's own payment, and the debt stays
  too low by it.
- **Cause:** `add_rows` in `transfers/statement.rs` dropped each unmarked debit that names an invoice of the peer.
- **Fix:** It keeps one that has a word for a refund and also names an invoice of this firm.
- **Test:** `refund_is_listed_although_both_firms_have_used_its_number`.
- **Cost:** A question for such a debit.
