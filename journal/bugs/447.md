# 447: Ordinary terms stopped an e-invoice

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. It was a regression of the fix of 439. Of 40 new terms, 2 still stop, against 4 with
  9b7804b and none with 992c475. See [notes and terms](../notes-and-terms.md).
- **Found by:** the fifth independent test of the file readers, by a model.
- **Symptom:** `Do not pay into any other account` and `Invoices paid late will be charged interest` stopped each invoice of
  a firm. The heading `Autopay Systems Ltd` stopped the rows of later customers.
- **Cause:** The new phrases had no qualifiers for these constructions.
- **Fix:** Thanks with a period, an instruction against one account, a plural subject with a deadline and a consequence, and
  a list of means that ends with a transfer are terms. A heading that is the customer of a row is no remark. The section `terms`
  lists other subjects and senses, such as an earlier invoice. The rest can be
  statements too, as `Thank you for paying on time` can, or need the meaning of other words.
- **Test:** `posts_an_e_invoice_with_general_terms`, `takes_a_heading_with_the_name_of_a_customer_for_no_remark`. Expected to
  fail: `posts_an_e_invoice_whose_terms_have_the_words_of_a_statement`.
- **Cost:** A statement in the form of these terms passes.
