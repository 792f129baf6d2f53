# 11220: A list lacks a `saved` invoice, and counts no stale trustline

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** The last acknowledgement of an invoice was lost. The sequencer's list lacked it, with `stale_trustline_count` 0.
- **Cause:** The count had only trustlines that had not caught up since the start.
- **Fix:** It also has each unsynced trustline whose sequencer has unconfirmed entries. Until the node notices the dead connection, the list still lacks the invoice without saying so.
- **Cost:** None.
- **Test:** `checks/finds/clients/list_lacks_saved_invoice_and_counts_no_stale_trustline.py`.
