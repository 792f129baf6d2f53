# 2175: Two credit notes are given to the one invoice whose reduction equals their sum

- **Status:** fixed by a question.
- **Found by:** the [model test](../payment-model.md) of payments and imports, written by a model (seeds: 807356).
- **Symptom:** Two credit notes of 130 are saved without their invoices. An export has two new invoices, reduced by 130 and 260. The
  second gets both credit notes, and the first is posted net of its own, so the debt is 130 too low.
- **Cause:** `list_ambiguous_claims` in `compare/attribution.rs` took a share as one credit, which a smaller reduction cannot include.
- **Fix:** The other reductions are compared with the least credit that the share may consist of.
- **Test:** `counts_two_credit_notes_once_whose_sum_equals_the_reduction_of_one_new_invoice` and
  `counts_two_credit_notes_once_whose_sum_equals_the_reduction_of_a_refused_invoice`, which failed before.
- **Cost:** Those questions.
