# 2142: A larger credit without a date ended the hold of other money

- **Status:** ended by [statements](../stated-accounts.md), which replace the code described below. In release 0.4.0: partly fixed: see the open case below.
- **Found by:** the model test of payments and imports, written by a model (seed 800382).
- **Symptom:** An export holds 130 of 1,200. A credit note of 200 without a date names the invoice, and ends the hold.
- **Cause:** The rule of [295](295.md) needs no date, but only dated credits reached it.
- **Fix:** It also applies to an undated credit that fits into the part that is not held. One that exceeds this part must include held money.
- **Test:** `keeps_a_hold_beside_a_larger_credit_note_without_a_date`.
- **Cost:** If the held money and a further payment are typed as one, the hold stays until an import with `--release`.
- **Open:** A larger credit without a date names several invoices, and is other money than an import's hold. It ends that hold, so paid debt is
  clearable. It is the open case of [295](295.md) without a date. Expected to fail:
  `keeps_a_hold_beside_a_larger_payment_without_a_date_that_names_two_invoices`.
