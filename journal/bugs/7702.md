# 7702: Equal credits of two bank accounts count as one

- **Status:** fixed.
- **Symptom:** A customer pays 200 into each of two accounts on one day. If the second file follows the attestation, its row is taken for the first. A pending
  credit of one account is also replaced by the row of the other. The same happened to two rows that name different invoices.
- **Cause:** Rows of one day and amount were only counted, and the log did not show their accounts.
- **Fix:** A row's number ends with a hash of its account. Two IBANs make two transfers. Other differing identifiers, or disjoint invoices, make a question,
  because one file may show the account number of the IBAN in another.
- **Not used:** The bank's reference. Some banks number the rows of each export again, and each overlap would then be a question whose wrong answer books twice.
- **Test:** `keeps_equal_credits_of_two_bank_accounts_apart`.

The other rows of "What no input shows" were read for more such cases. In each, the files of the wrong case equal those of a right one.
