# 10908: `block` keeps a reservation open behind an invoice, or without an acknowledgement

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** A blocked sequencer had an invoice in its tail, and each connection ended at it. Or it lacked the acknowledgement of a `settle` entry, and the blocker refused it. The new test showed a third case: its offer had never arrived, and the whole loop waited for that news.
- **Cause:** The blocker admitted the key only while it had an open lift itself, and the sequencer never took an entry back.
- **Fix:** A blocked key may connect until one connection of the blocker's run has compared the logs. A follower that has caught up in its run says so, and the sequencer then drops the refused entries. Its documents stay queued. See [blocked keys](../blocked-keys.md); [12300](12300.md) is the rest.
- **Cost:** One new optional message. After each start of the blocker, a blocked sequencer can fetch the last 1,024 entries, all from before the block. A sequencer of 0.5.0 keeps its tail.
- **Test:** `blocked_key_saves_no_document_and_splits_no_lift_past_every_deadline`, and `checks/finds/lifts/invoice_of_a_blocked_key_keeps_a_reservation_open.py` and `blocked_sequencer_never_gets_its_last_acknowledgement.py`.
