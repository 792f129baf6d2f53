# 6102: A return that 0.4.0 had recorded stayed clearable after its invoice was voided

- **Status:** fixed.
- **Found by:** reading the code.
- **Symptom:** The invoice `return …` of release 0.4.0, or for such a peer, could be set off although its original was cancelled.
- **Cause:** Only newer returns were posted with an exclusion.
- **Fix:** The upgrade excludes each open return, and so does recording one for such a peer.
- **Test:** `void_invoice_takes_its_returned_payment_out_of_set_offs`.
- **Cost:** The owner releases each with `exclude --release`.
