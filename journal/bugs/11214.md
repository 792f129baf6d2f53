# 11214: A later item of a batch is answered as done, and dropped

- **Status:** fixed.
- **Found by:** a tester (a model), on real nodes of 3634e900.
- **Symptom:** Limits of 50,000 and then 1,000 for one peer were both `saved`, and the limit was 50,000. A dispute after its own release was `queued`, and had no effect.
- **Cause:** Each item was compared with the state before the batch.
- **Fix:** A change of terms that follows another one for its trustline is always issued. A document counts as queued already if an earlier item of the request has queued it.
- **Cost:** One more entry where a batch names a peer twice.
- **Test:** `checks/finds/clients/trustline_batch_ignores_later_item.py`, `checks/finds/clients/batch_repeats_a_released_hold.py`.
