# 138: A payment passed an invoice that waited for the peer to open

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** On a new trustline, the sequencer queued an invoice and a payment. The payment was refused over a limit of zero, and the
  whole invoice was clearable.
- **Cause:** The invoice waited for the peer's `open`, and the next document was judged without it.
- **Fix:** Until the peer has opened, a credit, a hold or a rejected document waits if an earlier one does. A closure or a
  change of limits still passes on purpose: the peer may never open, and a lowered limit must precede its invoices.
- **Test:** `no_credit_or_hold_passes_an_invoice_that_waits_for_the_peer_to_open`, which fails without the fix.
- **Cost:** None.
