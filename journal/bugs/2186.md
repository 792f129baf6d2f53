# 2186: A returned direct debit raises the debt at both ends

- **Status:** fixed. It is a regression of the fix of [2184](2184.md), and brought back [2118](2118.md).
- **Found by:** the eleventh independent test of the core, by a model.
- **Symptom:** Both firms owe each other 500. A direct debit is returned without an invoice number. The customer records that credit, and its
  node fills in its own open invoice. The supplier's `returned` passes, and 500 are clearable instead of nothing.
- **Cause:** `check_peer_payments` took the invoices of the peer's payment as proof of other money, but the peer's node may have guessed them.
- **Fix:** That exemption is undone, so 2184 is open again.
- **Test:** `restores_no_marked_return_that_the_peer_has_recorded_for_a_guessed_invoice`, which failed before.
- **Cost:** The refusal of 2184.
