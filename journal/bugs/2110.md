# 2110: `returned` restores nothing for most dismissed credits that an import has deducted

- **Status:** fixed, apart from [2111](2111.md).
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 800868, 800873, 800928, 801098, 801548,
  802012, 802202, 802481, 802529, 803969, 804672, 805841, 806119, 806342).
- **Symptom:** An invoice is posted net of a payment, whose row is dismissed and then returned. `returned` succeeds, and the debt stays too low.
- **Cause:** The fix of [3201](3201.md) covers only a credit that names an invoice whose total is still unknown at the decision. It misses a credit
  without an invoice, a total that arrives in between, and a row that was open before an import with totals.
- **Fix:** One function finds the deduction that may include a returned credit, for the messages and for the decision, and each review
  renews those messages. The transfer remembers that the owner was asked. Without that question, a dismissal counts only for a named
  invoice or an exact amount. A known deduction then records the credit, so that it is restored once. A row that is refused for
  having more open than a file without totals now gives its total. What a deduction exceeds a credit by is no longer restored as its charge.
- **Test:** the seven tests of this bug in `tests/model/returns.rs`, which failed before, `return_restores_an_unnamed_credit_only_if_the_owner_says_that_it_was_deducted` and
  `returns_of_two_dismissed_credits_restore_one_deduction_once`. `return_restores_nothing_for_a_dismissed_credit_whose_invoice_was_never_posted`
  checks the opposite error.
- **Regression:** An independent test by a model found that a credit which names only an unposted invoice counted as naming none, so that its return
  restored another invoice's deduction. One that also names a posted invoice was restored in full, as before. Both now restore nothing:
  `return_restores_no_deduction_for_a_credit_that_names_an_unposted_invoice` and `return_restores_no_part_of_a_credit_that_the_next_export_posts`.
- **Cost:** After an import without totals, a returned credit that names no invoice is decided before its debit. Among several
  invoices of that import, the question names the first. An owner who confirms the return of a credit that was dismissed for another
  reason, although the message says otherwise, raises the debt too far until the next export holds that.
