# 439: An e-invoice whose note said that it was paid was posted

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. Wording that the phrases lack still passes: 24 of 40 new notes in unusual words did, against 34 with 9b7804b.
- **Found by:** the fourth independent test of payments and imports, by a model.
- **Symptom:** `Paid by credit card, thank you` and `Der Betrag wurde per PayPal bezahlt.` were posted and set off.
- **Cause:** Only 15 phrases counted, since a bare `paid` also stands in general terms. Any `not`, `be`, `if` or `or` in the
  sentence cancelled them, also in the notes of a CSV file.
- **Fix:** See [notes and terms](../notes-and-terms.md).
- **Test:** `refuses_an_e_invoice_whose_note_says_that_it_is_not_owed`, `lets_no_general_term_hide_a_statement_beside_it`,
  `refuses_an_e_invoice_with_the_subject_code_of_an_assignment`, `reads_the_note_of_a_row_by_the_same_rules`. The earlier
  binary posts most notes of the first. Expected to fail: `refuses_an_e_invoice_whose_note_only_implies_a_payment`.
- **Cost:** See there.
