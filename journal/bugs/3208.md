# 3208: The fix of 3202 and 3203 lists amounts that were not returned

- **Status:** fixed.
- **Found by:** a model, while it reviewed that fix.
- **Symptom:** A reversed status of a credit for two customers leaves a rest open on each. The return of one customer is divided,
  if its payment and that of another customer have its sum.
- **Cause:** The debit of a changed status had the amount of the whole row on each trustline. A run of payments was accepted
  across trustlines, also with a charge.
- **Fix:** That debit has the share of its trustline. A run across trustlines fits only exactly, and only a debit that names no
  peer.
- **Test:** `changed_status_of_a_credit_for_two_customers_returns_each_share` and
  `payments_of_two_customers_fit_only_an_exact_return_of_another_party`, which failed before.
- **Cost:** None.
