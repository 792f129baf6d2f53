# 243: A payment without invoices never ended the hold of the invoice that it had paid

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed. After a discount the hold stays, and other money of an equal amount is not held.
- **Found by:** the model test of payments and imports, written by a model. The fourth independent test found the same with a
  payment run.
- **Symptom:** The node had the payment on the oldest invoice or unapplied, and the export showed another one as paid. That stayed
  held, and the printed command booked the money again.
- **Cause:** Such credit explained only partly paid invoices, and only an import with `--release` lowered a hold.
- **Fix:** A payment explains a difference of exactly its amount, and all of them the sum of all. A hold of exactly the explained
  amount ends.
  A credit that names the invoice but has spilled over before a return explains the restored debt.
- **Test:** `takes_a_payment_without_invoices_for_the_one_that_an_export_shows_as_paid`,
  `ends_the_hold_that_keeps_a_payment_without_invoices_unapplied`.
- **Cost:** If the program lacks that payment and has another one of the same amount, that one is not held until the next export.
- **Open:** A payment of 980 without invoices lies on an older invoice, and an export shows one of 1,000 as paid. All 1,000 is held, and not only
  the discount. A program that lacks the 980 and has another payment of 1,000 writes the same file, and no equal amount tells them apart.
  `holds_only_the_discount_of_an_invoice_that_a_payment_without_invoices_has_paid` is expected to fail.
- **See also:** [2405](2405.md), the hold that a combined payment had left.
- **Also open:** The accounting program lacks a payment without invoices, and shows another invoice as paid by an equal amount. That invoice is
  clearable until the next export. A program that has the payment writes the same file. Expected to fail:
  `holds_an_invoice_that_other_money_than_an_equal_payment_without_invoices_has_paid`.
