# 295: A larger payment from before an import ended the hold of other money

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open cases below. It is fixed for a payment that names one invoice. For one that names several, the date still
  decides, because an accounting program may divide it in another way than the ledger.
- **Found by:** the model test of payments and imports, written by a model (seeds: 300228).
- **Symptom:** An export that is two days old holds 200 of 1,000. A payment of 500 from the day of the import ends the hold.
- **Cause:** A larger payment was other money only if it was dated after the import, but the file may be older than that. The first fix
  applied only to invoices that nothing had lowered.
- **Fix:** A file that had that payment would have shown all of it, so it is other money. The exception is a payment that exceeds the hold by exactly a
  run of the invoice's earlier set-offs or credits: the file may lack those, and its difference is then that much lower.
- **Test:** `keeps_a_hold_beside_a_larger_payment_that_precedes_the_import`,
  `keeps_a_hold_beside_two_larger_payments_of_the_day_of_its_import`, `keeps_a_hold_beside_a_larger_payment_after_a_set_off`,
  `keeps_a_hold_beside_a_larger_payment_unless_the_file_may_lack_an_earlier_one`.
- **Cost:** If the program has applied only a part of the payment, the hold stays until an import with `--release`.
- **Open:** A larger payment of other money is not dated after the import, and either names several invoices or exceeds the hold by exactly some
  earlier reductions. It ends the hold, so paid debt is clearable. A payment that includes the held money has the same inputs. Expected to fail:
  `keeps_a_hold_beside_a_larger_payment_that_names_two_invoices`, `keeps_a_hold_beside_a_payment_that_exceeds_it_by_an_earlier_one`.
