# 138: A payment passed an invoice that waited for the peer to open

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** On a new trustline, the sequencer queued an invoice and a payment. The payment was refused over a limit of zero, and the
  whole invoice was clearable.
- **Cause:** The invoice waited for the peer's `open`, and the next document was judged without it.
- **Fix:** Until the peer has opened, a rejected document waits if an earlier one does.
- **Test:** `no_document_passes_an_invoice_that_waits_for_the_peer_to_open`, which fails without the fix.
- **Cost:** None.
