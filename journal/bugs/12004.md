# 12004: A catch-up copies the whole state for each entry

- **Status:** fixed.
- **Found by:** a tester, which is a model, on real nodes of 3634e900.
- **Symptom:** A hosted follower with two queued documents and 100,000 open invoices aborts on every connection.
- **Cause:** `LostRejections` kept the state before each entry of a batch, with its buffered rows.
- **Fix:** It keeps the one with the least room for an invoice, which alone decides a lost `OverLimit`.
- **Cost:** None.
- **Test:** `core/catch_up_copies_the_state_for_each_entry`.
