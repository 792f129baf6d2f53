# 3202: The return of a credit for two customers is skipped, or restores one debt

- **Status:** fixed.
- **Found by:** an independent test of 9b7804b by a model.
- **Symptom:** A credit of 800 is recorded as 500 and 300 on two trustlines. Its return is skipped, or restores only the 500 if
  the payer is that customer.
- **Cause:** The store finds a credit by the share of its trustline, not by the amount of its row. A debit of the peer was listed
  only there, and what exceeded the share counted as a charge.
- **Fix:** Rows with several shares are compared by their whole amount, and the debit is listed once for each share. If the debit
  came first, its rest moves to the next share. See [conserved returns](../return-conservation.md).
- **Test:** `return_of_a_credit_for_two_customers_restores_both_debts`, which failed before.
- **Cost:** A statement with a debit reads the index of all stored rows once.
