# 136: A long outbox of credit notes stalled the node

- **Status:** fixed.
- **Found by:** an independent test of the core on real processes, by a model.
- **Symptom:** While 30,000 queued credit notes were sent, invoices to other firms took 10 to 24 s. The fix of [204](204.md) caused this.
- **Cause:** Each entry searched the outbox for a hold on either debt, and visited every credit note and every note of an import.
- **Fix:** The outbox indexes its possible holds by the debt that they are about.
- **Test:** The reproduction `queued_credits_stall_engine`, which failed before. `search_for_waiting_holds_does_not_grow_with_the_queued_credit_notes`
  counts the visited documents. Without the index by debt it counts 2,002 for 1,000 credit notes, and fails.
- **Cost:** One index entry for each pending hold or credit.
