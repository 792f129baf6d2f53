# 3219: A customer's credit that names no known invoice does not hold the later one of another customer

- **Status:** [statements](../stated-accounts.md) replace the code described below; what remains is a [stated limit](../../docs/promises.md#what-no-input-shows). In release 0.4.0: partly fixed: see the open case below.
- **Found by:** a model, while it fixed bug 3218.
- **Symptom:** A customer pays 300 and names only another customer's invoice, which is posted later. The credit is open at the payer,
  and that invoice can be set off. The same holds for an unlabelled number of another series beside a known invoice.
- **Cause:** Without a known invoice of its series in the text, nothing told that number from the reference of an announcement or an
  order.
- **Fix:** The credit also waits if the number follows a word such as `Invoice`, or has the prefix of any invoice of this firm
  (`names_missing_invoice` in `bank/attribution.rs`). Other references do not, because each booked payment could then hold a later
  invoice whose number ends like its reference.
- **Test:** `credit_of_a_customer_that_names_no_known_invoice_holds_the_later_one_of_another_customer`, which failed before, and
  `waits_only_for_a_number_that_is_like_an_invoice`.
- **Cost:** Such a credit is stored a second time, and is listed at both customers once the invoice arrives, so one listing needs a
  dismissal. An unlabelled number of a series that the node has never had still waits for nothing.
- **Open:** A customer's credit has only an unlabelled number of a new series, which is later posted for another customer. That invoice is clearable.
  The reference of an order looks the same. Expected to fail:
  `holds_the_later_invoice_of_another_customer_whose_number_is_unlabelled_and_of_a_new_series`.
