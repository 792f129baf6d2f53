# 2405: A part payment of several invoices left a hold that no import ended

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below. It is fixed, unless one of the invoices has restored debt, or the files have none of the payment
  on an invoice that the ledger has paid with it. Those may as well lack the payment, and have another one of its amount. It was a part of
  [243](243.md).
- **Found by:** the model test of payments and imports, written by a model.
- **Symptom:** A payment of 1,900 names two invoices of 1,200. The ledger pays the first in full, and the program divides it into 1,000 and 900.
  Each import held 200 of the second invoice, also with `--release`, and printed a command that books 200 again.
- **Cause:** Each invoice was compared alone, although such a payment does not say how it is divided.
- **Fix:** Nothing is held if the files have a part of the payment on one of its invoices, and exactly the rest on its others
  (`compare/combined_payments.rs`). The files then show the payment's amount on the invoices that it names, which is the evidence that suffices for a
  payment of one invoice. The difference stays held if another credit or a set-off of the first invoice may be what the files lack.
- **Test:** `holds_nothing_after_a_combined_payment_that_follows_a_returned_one`, which failed before,
  `holds_nothing_if_the_program_has_divided_a_combined_payment_in_another_way`, `compares_a_combined_payment_beside_the_set_offs_that_the_program_can_have` and
  `holds_a_difference_that_the_division_of_a_combined_payment_does_not_explain`.
- **Cost:** If the program lacks that payment and has others of exactly its sum on the same invoices, those are not held until the next export.
- **Open:** The accounting program lacks a payment of several invoices, and has others of exactly its sum on them. Those are clearable until the next
  export. A program that has divided the payment writes the same file. Expected to fail: `holds_other_payments_whose_sum_equals_a_combined_payment`.
