# 2185: A payment `less overpayment` is listed as a refund

- **Status:** fixed. It is a regression of the fix of [2177](2177.md).
- **Found by:** the tenth independent test of bank statements, by a model.
- **Symptom:** This firm pays a peer with the text `Invoice 502 less overpayment`. The debit is paired with an unrelated payment of that peer,
  which stays open and held.
- **Cause:** In a debit, every word for an overpayment meant a refund.
- **Fix:** It does not after a word such as `less` or `abzgl.` (`subtractions` in `vocabulary.toml`).
- **Test:** `takes_no_payment_that_deducts_an_overpayment_for_a_refund`, which failed before.
- **Cost:** Other wording for a deduction still gets the question.
